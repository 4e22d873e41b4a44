#include "transport/whip/stun.h"

#include <openssl/hmac.h>

#include <boost/crc.hpp>

#include "transport/net/addresses.h"
#include "transport/rtmp/big_endian.h"

namespace holdfast::inline transport {
namespace {

constexpr std::uint32_t kBindingRequest = 0x0001;
constexpr std::uint32_t kBindingSuccess = 0x0101;
constexpr std::uint32_t kUserName = 0x0006;
constexpr std::uint32_t kIntegrity = 0x0008;
constexpr std::uint32_t kMaskedAddress = 0x0020;
constexpr std::uint32_t kChecksum = 0x8028;
constexpr std::uint32_t kCookie = 0x2112'a442;
constexpr std::uint32_t kChecksumMask = 0x5354'554e;
constexpr std::size_t kHeaderBytes = 20;
constexpr std::size_t kIdBytes = 12;
constexpr std::size_t kSignatureBytes = 20;

// A signature or a checksum covers a header whose length counts it already.
void count_next_attribute(Bytes& message, std::size_t bytes) {
  const std::size_t length = message.size() - kHeaderBytes + 4 + bytes;
  message[2] = length >> 8;
  message[3] = length;
}

Bytes signature_of(Bytes message, std::string_view password) {
  count_next_attribute(message, kSignatureBytes);
  Bytes signature(kSignatureBytes);
  HMAC(EVP_sha1(), password.data(), static_cast<int>(password.size()), message.data(), message.size(),
       signature.data(), nullptr);
  return signature;
}

void append_attribute(Bytes& message, std::uint32_t type, ByteView value) {
  append_big_endian(message, (type << 16) | value.size(), 4);
  append_bytes(message, value);
}

}  // namespace

std::optional<IceCheck> IceCheck::read(ByteView datagram) try {
  BigEndianReader in(datagram);
  if (datagram.size() < kHeaderBytes || in.number(4) >> 16 != kBindingRequest || in.number(4) != kCookie)
    return std::nullopt;
  in.bytes(kIdBytes);
  for (IceCheck check;;) {
    check.signed_part_ = datagram.first(datagram.size() - in.rest().size());
    const std::uint32_t type = in.number(2);
    const ByteView value = in.bytes(in.number(2));
    in.bytes(-value.size() % 4);
    if (type == kUserName) check.user_.assign(value.begin(), std::ranges::find(value, ':'));
    check.signature_ = value;
    if (type == kIntegrity && value.size() == kSignatureBytes) return check;
  }
} catch (const CallError&) {
  return std::nullopt;
}

std::optional<Bytes> IceCheck::answer(std::string_view password, const Address& caller) const {
  const Bytes right = signature_of({signed_part_.begin(), signed_part_.end()}, password);
  if (CRYPTO_memcmp(right.data(), signature_.data(), kSignatureBytes) != 0) return std::nullopt;
  const ByteView mask = signed_part_.subspan(4, 4 + kIdBytes);
  Bytes message;
  append_big_endian(message, kBindingSuccess << 16, 4);
  append_bytes(message, mask);

  Bytes address;
  append_big_endian(address, is_ipv4(caller) ? 1 : 2, 2);
  append_big_endian(address, caller.port ^ (kCookie >> 16), 2);
  std::ranges::transform(ByteView(caller.ip).subspan(is_ipv4(caller) ? kMappedPrefixBytes : 0), mask,
                         std::back_inserter(address), std::bit_xor{});
  append_attribute(message, kMaskedAddress, address);
  append_attribute(message, kIntegrity, signature_of(message, password));

  count_next_attribute(message, 4);
  boost::crc_32_type sum;
  sum.process_bytes(message.data(), message.size());
  Bytes checksum;
  append_big_endian(checksum, sum.checksum() ^ kChecksumMask, 4);
  append_attribute(message, kChecksum, checksum);
  return message;
}

}  // namespace holdfast::inline transport
