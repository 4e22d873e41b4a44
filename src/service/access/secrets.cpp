#include "service/access/secrets.h"

#include <gnutls/crypto.h>
#include <gnutls/gnutls.h>

#include <array>

#include "core/base/invariant.h"
#include "core/wire/lecture_id.h"

namespace holdfast::inline service {
namespace {

using Digest = std::array<unsigned char, 32>;

std::string to_hex(const Digest& digest) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string text;
  for (const unsigned char byte : digest) text += {kDigits[byte >> 4], kDigits[byte & 15]};
  return text;
}

std::string prove(std::string_view secret, const std::string& purpose) {
  Digest digest;
  invariant(gnutls_hmac_fast(GNUTLS_MAC_SHA256, secret.data(), secret.size(), purpose.data(), purpose.size(),
                             digest.data()) == 0,
            "GnuTLS has HMAC-SHA-256");
  return to_hex(digest);
}

constexpr std::size_t kKeyDigits = 32;
constexpr std::size_t kIdDigits = 16;

std::string page_key(std::string_view secret, LectureId lecture, const std::vector<RevocationId>& ids) {
  std::string tail;
  for (const RevocationId id : ids) tail += format_lecture_id(LectureId{raw(id)});
  return prove(secret, "presenter " + format_lecture_id(lecture) + tail).substr(0, kKeyDigits) + tail;
}

}  // namespace

std::string make_secret() {
  Digest bits;
  invariant(gnutls_rnd(GNUTLS_RND_KEY, bits.data(), bits.size()) == 0, "the system gives random bits");
  return to_hex(bits);
}

std::string drain_proof(std::string_view fleet_secret, std::string_view life) {
  return prove(fleet_secret, "drain " + std::string(life));
}

std::string archive_proof(std::string_view fleet_secret) {
  return prove(fleet_secret, "archives");
}

std::string death_proof(std::string_view fleet_secret, std::string_view challenge) {
  return prove(fleet_secret, "declare-dead " + std::string(challenge));
}

std::string lecture_proof(std::string_view fleet_secret, std::string_view verb, std::string_view lecture) {
  return prove(fleet_secret, "lecture " + std::string(verb) + ' ' + std::string(lecture));
}

std::string host_proof(std::string_view fleet_secret) {
  return prove(fleet_secret, "host reports");
}

std::string input_proof(std::string_view input_secret) {
  return input_secret.empty() ? "" : host_proof(input_secret);
}

std::string presenter_key(std::string_view secret, LectureId lecture) {
  return page_key(secret, lecture, {});
}

std::string room_key(std::string_view secret, RoomId room, std::chrono::sys_seconds keyed_at) {
  const std::string purpose =
      "room " + std::to_string(raw(room)) + ' ' + std::to_string(keyed_at.time_since_epoch().count());
  return prove(secret, purpose).substr(0, kKeyDigits);
}

std::string presenter_link(std::string_view url, std::string_view secret, LectureId lecture,
                           const std::vector<RevocationId>& ids) {
  return std::string(url) + (url.ends_with('/') ? "" : "/") + "present#" + format_lecture_id(lecture) + '.' +
         page_key(secret, lecture, ids);
}

std::optional<std::vector<RevocationId>> ids_in_page_key(std::string_view secret, LectureId lecture,
                                                         std::string_view key) {
  std::vector<RevocationId> ids;
  for (std::size_t at = kKeyDigits; at < key.size(); at += kIdDigits)
    ids.push_back(RevocationId{parse_hex_id(key.substr(at, kIdDigits)).value_or(0)});
  if (!same_secret(key, page_key(secret, lecture, ids))) return std::nullopt;
  return ids;
}

std::string caption_key(std::string_view fleet_secret, LectureId lecture) {
  return prove(fleet_secret, "captions " + format_lecture_id(lecture));
}

std::string launch_nonce(std::string_view secret, const std::string& login) {
  return prove(secret, "launch " + login);
}

std::string platform_pass_key(std::string_view secret) {
  return prove(secret, "platform passes");
}

std::uint64_t fingerprint(std::string_view key, const std::string& text) {
  return std::stoull(prove(key, text).substr(0, 16), nullptr, 16);
}

bool same_secret(std::string_view one, std::string_view other) {
  return one.size() == other.size() && gnutls_memcmp(one.data(), other.data(), one.size()) == 0;
}

}  // namespace holdfast::inline service
