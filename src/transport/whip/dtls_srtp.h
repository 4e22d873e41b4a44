#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>

#include "core/base/bytes.h"

struct srtp_ctx_t_;
struct ssl_ctx_st;
struct ssl_st;

namespace holdfast::inline transport {

// One call's handshake, and the keys that come of it, by RFC 5764. It does no I/O.
class DtlsSrtp {
 public:
  // `fingerprint` is as in WhipOffer.
  DtlsSrtp(ssl_ctx_st* identity, std::string fingerprint, bool begins_handshake);

  void put(ByteView datagram);
  // What is to be sent, if anything. Call it also while nothing is put.
  Bytes take();
  // Its goodbye is then to be taken.
  void close();
  // So has the caller.
  [[nodiscard]] bool has_keys() const;
  [[nodiscard]] bool is_over() const { return is_over_; }

  // A packet of RTP or RTCP. Nothing unless it is the caller's, and new.
  std::optional<Bytes> open(ByteView packet, bool is_report);
  // For RTCP, once something has been opened.
  Bytes seal(Bytes report);

 private:
  void advance();
  [[nodiscard]] bool has_right_certificate() const;
  bool derive_keys();

  std::string fingerprint_;
  std::shared_ptr<ssl_st> tls_;
  std::shared_ptr<srtp_ctx_t_> inward_;
  std::shared_ptr<srtp_ctx_t_> outward_;
  std::set<std::uint32_t> sources_;
  bool is_over_ = false;
};

}  // namespace holdfast::inline transport
