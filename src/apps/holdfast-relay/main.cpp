#include "apps/cli/commands.h"

int main(int argc, char** argv) {
  return holdfast::run_program("holdfast-relay", {argv, argv + argc});
}
