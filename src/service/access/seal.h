#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "core/base/bytes.h"
#include "core/base/terms.h"

namespace holdfast::inline service {

// No core's message is this short. A server answers it with an empty one, for `holdfast doctor`.
inline constexpr std::array<std::uint8_t, 1> kFleetProbe{0xff};

// Encrypts and authenticates datagrams between servers that share a secret:
//
//   format (1) | sender's salt (12) | counter (4) | AES-256-GCM of the message | tag (16)
//
// Each sender draws a salt and derives its own key from it, so that no two servers, and no two runs of one,
// ever use a nonce twice under one key. Replays open. It belongs to one thread.
class Seal {
 public:
  static constexpr std::size_t kEnvelopeBytes = kFleetEnvelopeBytes;

  explicit Seal(std::string secret);
  ~Seal();

  // Of `head` followed by `body`, at most kMaxMessageBytes. Valid until the next call of seal().
  ByteView seal(ByteView head, ByteView body);
  // Valid until the next call of open().
  std::optional<ByteView> open(ByteView packet);

  // Whether a packet has the shape of a sealed one, under whatever secret.
  static bool looks_sealed(ByteView packet);

 private:
  using Salt = std::array<std::uint8_t, 12>;
  class Key;

  void draw_salt();

  std::string secret_;
  Salt salt_{};
  std::uint32_t sealed_ = 0;
  std::unique_ptr<Key> own_key_;
  std::map<Salt, std::unique_ptr<Key>> peer_keys_;  // only of senders that have proved the secret
  Bytes plain_;
  Bytes packet_;
  Bytes opened_;
};

}  // namespace holdfast::inline service
