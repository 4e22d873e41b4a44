#include <stdexcept>

#include "core/base/invariant.h"
#include "service/recording_note/recording_note.h"

using namespace holdfast;

namespace {

void check_round_trip(std::string_view text, const auto& read, const auto& write) {
  decltype(read(text)) first;
  try {
    first = read(text);
  } catch (const std::invalid_argument&) {
    return;
  }
  invariant(read(write(first)) == first, "it is read as it was written");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  check_round_trip(text, read_notes, write_notes);
  check_round_trip(text, read_orders, write_orders);
  return 0;
}
