#include "core/wire/stream_tag.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace holdfast::inline core::wire {

std::uint32_t stream_tag(std::string_view name) {
  return static_cast<std::uint32_t>(XXH3_64bits(name.data(), name.size()));
}

}  // namespace holdfast::inline core::wire
