#include "core/wire/sound.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace holdfast::inline core {

std::uint64_t sound_checksum(ByteView opus) {
  return XXH3_64bits(opus.data(), opus.size());
}

}  // namespace holdfast::inline core
