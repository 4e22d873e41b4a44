#include <cstdint>

#include "core/base/invariant.h"
#include "service/access/ticket.h"

// Nobody who lacks the key gets in, whatever they send.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const holdfast::Keyring keys({.signing_keys = {"a key that signed none of the seeds"}});
  holdfast::invariant(!keys.verify({reinterpret_cast<const char*>(data), size}, "lecture", {}, {}),
                      "a ticket needs its key");
  return 0;
}
