#include "core/base/invariant.h"
#include "transport/net/contact.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace holdfast;
  const std::string text(data, data + size);
  if (const auto contact = parse_contact(text)) {
    invariant(parse_contact(format_contact(*contact)) == contact, "a contact survives a round trip");
  }
  if (const auto address = parse_address(text)) {
    invariant(parse_address(format_address(*address)) == address, "an address survives a round trip");
  }
  return 0;
}
