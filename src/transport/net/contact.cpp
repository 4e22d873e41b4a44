#include "transport/net/contact.h"

#include <algorithm>
#include <optional>

#include "core/base/terms.h"
#include "transport/net/gnutls_support.h"

namespace holdfast::inline transport {
namespace {

constexpr std::size_t kHashLetters = 43;

std::string encode_hash(const CertificateHash& hash) {
  const gnutls_datum_t plain = as_datum(hash);
  gnutls_datum_t encoded{};
  check_gnutls(gnutls_base64_encode2(&plain, &encoded));
  std::string text = take_datum(encoded).substr(0, kHashLetters);
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  return text;
}

std::optional<CertificateHash> decode_hash(std::string_view text) {
  std::string padded = std::string(text) + '=';
  std::ranges::replace(padded, '-', '+');
  std::ranges::replace(padded, '_', '/');
  const gnutls_datum_t encoded = as_datum(padded);
  gnutls_datum_t plain{};
  if (text.size() != kHashLetters || gnutls_base64_decode2(&encoded, &plain) < 0) return std::nullopt;
  const std::string bytes = take_datum(plain);
  CertificateHash hash{};
  std::copy_n(bytes.begin(), std::min(bytes.size(), hash.size()), hash.begin());
  // The decoder skips blanks and takes both alphabets.
  return encode_hash(hash) == text ? std::optional(hash) : std::nullopt;
}

}  // namespace

tl::expected<Contact, std::string> parse_contact(std::string_view text) {
  if (text.size() > kMaxContactBytes) {
    return tl::unexpected("a contact may have at most " + std::to_string(kMaxContactBytes) + " bytes");
  }
  std::size_t mark = text.find('#');
  const auto place = parse_host_port(text.substr(0, mark));
  if (!place) return tl::unexpected(place.error());
  Contact contact{.place = *place};
  while (mark != std::string_view::npos) {
    text.remove_prefix(mark + 1);
    mark = text.find(',');
    const std::string_view letters = text.substr(0, mark);
    const auto hash = decode_hash(letters);
    if (!hash) return tl::unexpected('"' + std::string(letters) + "\" is not a SHA-256 hash in base64url");
    contact.hashes.push_back(*hash);
  }
  return contact;
}

std::string format_contact(const Contact& contact) {
  std::string text = format_host_port(contact.place);
  char separator = '#';
  for (const CertificateHash& hash : contact.hashes) {
    text += separator + encode_hash(hash);
    separator = ',';
  }
  return text;
}

}  // namespace holdfast::inline transport
