#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "core/base/bytes.h"
#include "core/base/fleet_datagram.h"
#include "service/access/replay_window.h"

namespace holdfast::inline service {

// No core's message is this short. A server answers it, for `holdfast doctor`.
inline constexpr std::array<std::uint8_t, 1> kFleetProbe{0xff};

// Drawn at random by each run of a server.
enum class SealId : std::uint32_t {};

// Encrypts and authenticates datagrams between servers that share a secret:
//
//   format (1) | sender's id (4) | receiver's id (4) | serial (4) | counter (4) | AES-256-GCM | tag (16)
//
// The ids and the serial are the salt of a key, so that no two servers, and no two runs of one, ever use a
// nonce twice under one key. A datagram is fresh for one run of one server, and only once. It belongs to one
// thread.
class Seal {
 public:
  static constexpr std::size_t kEnvelopeBytes = kFleetEnvelopeBytes;

  enum class Standing : std::uint8_t {
    kFresh,
    kRepeated,
    kMisaddressed,  // its sender did not know this run's id, so it may be a recording
  };

  struct Opened {
    ByteView message;  // valid until the next call of open()
    SealId sender{};
    Standing standing{};
  };

  explicit Seal(std::string secret);
  ~Seal();

  [[nodiscard]] SealId id() const { return id_; }

  // Of `head` followed by `body`, at most kMaxFleetDatagramBytes. Valid until the next call of seal().
  ByteView seal(std::optional<SealId> receiver, ByteView head, ByteView body);
  // Nothing unless it was sealed under the same secret.
  std::optional<Opened> open(ByteView packet);

  // A sealed packet's place among those of its sender.
  struct Mark {
    std::uint32_t serial = 0;
    std::uint32_t counter = 0;
  };
  static Mark mark_of(ByteView packet);

  // Whether a packet has the shape of a sealed one, under whatever secret.
  static bool looks_sealed(ByteView packet);

 private:
  struct Salt {
    SealId sender{};
    SealId receiver{};
    std::uint32_t serial = 0;

    friend auto operator<=>(const Salt&, const Salt&) = default;
  };
  class Key;

  struct Outward {
    Salt salt;
    std::uint32_t sealed = 0;
    std::unique_ptr<Key> key;
  };

  struct Inward {
    std::unique_ptr<Key> key;
    ReplayWindow window;
  };

  Outward& channel_to(SealId receiver);

  std::string secret_;
  SealId id_;
  SealId nobody_;  // stands for a receiver that is not known
  std::uint32_t serial_;
  std::map<SealId, Outward> outward_;
  std::map<Salt, Inward> inward_;  // only of senders that have proved the secret, and know this run's id
  Bytes plain_;
  Bytes packet_;
  Bytes opened_;
};

}  // namespace holdfast::inline service
