#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "core/base/bytes.h"

namespace holdfast::inline transport {

using WallTime = std::chrono::system_clock::time_point;
// SHA-256 of a certificate's DER form.
using CertificateHash = std::array<std::uint8_t, 32>;

CertificateHash hash_certificate(ByteView der);

struct Certificate {
  std::string chain_pem;
  std::string key_pem;
  CertificateHash hash{};  // of the leaf
  WallTime starts;
  WallTime expires;
  bool is_rsa = false;
};

// ECDSA P-256, valid for 13 days in all, as browsers demand of a pinned certificate. It starts a day before
// `now`, for viewers whose clocks are slow.
Certificate make_self_signed_certificate(WallTime now = std::chrono::system_clock::now());

// An error names the file and the cause: unreadable, not PEM, expired, or a key that does not match.
tl::expected<Certificate, std::string> load_certificate(const std::filesystem::path& chain_file,
                                                        const std::filesystem::path& key_file);

// Self-signed certificates in turn. Each is advertised for a whole term before it is used, so a contact
// stays good for at least that long.
class CertificateRotation {
 public:
  static constexpr std::chrono::seconds kLongestTerm = std::chrono::days{5};

  explicit CertificateRotation(WallTime now = std::chrono::system_clock::now(),
                               std::chrono::seconds term = kLongestTerm);

  // Call it now and then. True if current() and hashes() have changed.
  bool advance(WallTime now = std::chrono::system_clock::now());

  [[nodiscard]] const Certificate& current() const { return current_; }
  // Of the current certificate and the next.
  [[nodiscard]] std::vector<CertificateHash> hashes() const { return {current_.hash, next_.hash}; }

 private:
  std::chrono::seconds term_;
  WallTime term_start_;
  Certificate current_;
  Certificate next_;
};

}  // namespace holdfast::inline transport
