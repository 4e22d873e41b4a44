#include "media/input/page_joiner.h"

using namespace holdfast;

// Each message follows a byte that gives its length.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  PageJoiner joiner;
  bool has_key = false;
  for (ByteView rest(data, size); !rest.empty() && rest[0] < rest.size(); rest = rest.subspan(1U + rest[0])) {
    const std::uint32_t before = joiner.picture();
    joiner.put(rest.subspan(1, rest[0]));
    invariant(joiner.picture() >= before, "pictures never go back");
    while (const std::optional<PageJoiner::Packet> packet = joiner.take()) {
      has_key = has_key || (!packet->is_sound && packet->is_key);
      invariant(!packet->bytes.empty(), "an empty packet would end the decoder's stream");
      invariant(packet->is_sound || has_key, "the first picture is a key");
    }
  }
  return 0;
}
