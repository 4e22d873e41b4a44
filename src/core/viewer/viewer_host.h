#pragma once

#include <string_view>

#include "core/base/bytes.h"
#include "core/base/event.h"
#include "core/base/terms.h"
#include "core/base/time.h"

namespace holdfast::inline core {

struct DecodeOrder {
  CodecId codec{};
  Epoch epoch{};
  FrameId frame{};
  FrameId reference{};
  FrameKind kind{};
  std::uint64_t checksum = 0;
  ByteView payload;  // valid during the call
  bool display = false;
  Instant show_at;
  Duration delay{};  // an estimate of the time since its capture
};

// One packet of sound.
struct SoundOrder {
  Epoch epoch{};
  std::uint32_t number = 0;
  ByteView opus;    // valid during the call; empty if the packet is lost, and is to be concealed
  Instant play_at;  // when it is in step with the picture
};

// To follow a small change of delay, packets are ordered up to this much closer together, or further apart.
inline constexpr Duration kMostSoundStretch = 200us;

// What a viewer needs from its driver. No method may call the viewer.
class ViewerHost {
 public:
  virtual ~ViewerHost() = default;

  // Answered later by on_opened(), or on_closed() if it fails. The viewer has its own timeouts.
  virtual void connect(ConnectionId connection, std::string_view contact, Carrier carrier) = 0;
  // One message, which may be lost.
  virtual void send(ConnectionId connection, ByteView message) = 0;
  // The viewer has forgotten the connection, and expects no on_closed(). Messages just sent still go out.
  virtual void close(ConnectionId connection) = 0;

  // While this is false the viewer orders no decode. Call poll() when it turns true.
  virtual bool decoder_ready() = 0;
  // Decode now, in the order of the calls, and show the picture at `show_at` if `display` is set.
  virtual void decode(const DecodeOrder& order) = 0;
  // Packets come in capture order, and none twice.
  virtual void play(const SoundOrder& order) = 0;
};

}  // namespace holdfast::inline core
