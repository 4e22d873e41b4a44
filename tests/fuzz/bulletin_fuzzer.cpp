#include <stdexcept>

#include "control/bulletin/bulletin.h"

namespace {

void read_twice(std::string_view text, auto read, auto write) {
  std::string written;
  try {
    written = write(read(text));
  } catch (const std::invalid_argument&) {
    return;
  }
  read(written);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace holdfast;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  read_twice(text, read_bulletin, write_bulletin);
  read_twice(text, read_report, write_report);
  return 0;
}
