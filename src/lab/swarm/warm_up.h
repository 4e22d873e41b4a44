#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

#include "core/base/bytes.h"

// Growing a process stops all its threads, which thousands of viewers feel as one freeze. So it is done
// first.
namespace holdfast::inline lab {

// Raises the limit on open files, and grows the kernel's table of them. Throws, with `advice`, if it cannot.
void reserve_descriptors(std::size_t count, std::string_view advice);

// From now on memory comes in huge pages, and a block of the heap that is in use gives none back.
void keep_memory();
// Grows the calling thread's heap to what its viewers need at a slide flip. It stays so while the result
// lives.
[[nodiscard]] std::vector<Bytes> reserve_memory(std::size_t viewers);

}  // namespace holdfast::inline lab
