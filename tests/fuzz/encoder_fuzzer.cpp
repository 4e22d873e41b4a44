#include "kits/core_kit/fuzz_script.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  holdfast::play_fuzz_script(holdfast::Hop::kToEncoder, {data, size});
  return 0;
}
