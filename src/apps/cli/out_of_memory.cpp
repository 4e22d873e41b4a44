// The program's own `new`, since that of mimalloc aborts without a word when memory runs out.
#include <mimalloc.h>
#include <unistd.h>

#include <cstdio>
#include <new>

#include "apps/cli/commands.h"

namespace {

// On whichever thread, and without unwinding, which may need memory itself.
void* or_end(void* memory) {
  if (memory != nullptr) return memory;
  flockfile(stderr);
  std::fputs("holdfast: out of memory; give it more (see `ulimit -v`), or give it less to do\n", stderr);
  _exit(holdfast::kExitBadInput);
}

}  // namespace

// NOLINTBEGIN(misc-new-delete-overloads): mimalloc's `delete` frees these.
void* operator new(std::size_t size) {
  return or_end(mi_malloc(size));
}

void* operator new[](std::size_t size) {
  return or_end(mi_malloc(size));
}

void* operator new(std::size_t size, std::align_val_t alignment) {
  return or_end(mi_malloc_aligned(size, static_cast<std::size_t>(alignment)));
}

void* operator new[](std::size_t size, std::align_val_t alignment) {
  return or_end(mi_malloc_aligned(size, static_cast<std::size_t>(alignment)));
}
// NOLINTEND(misc-new-delete-overloads)
