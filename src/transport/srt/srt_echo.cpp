#include "transport/srt/srt_echo.h"

#include <algorithm>

namespace holdfast::inline transport {
namespace {

// As draft-sharabayko-srt lays it out in section 3.2.
constexpr std::size_t kHeaderBytes = 16;
constexpr std::uint8_t kControl = 0x80;
constexpr std::uint8_t kKeepAlive = 1;
constexpr std::uint8_t kAck = 2;
constexpr std::uint8_t kAckAck = 6;
// Nobody answers one of these.
constexpr std::size_t kLightAckBytes = kHeaderBytes + 4;

bool is(std::uint8_t type, ByteView packet) {
  return packet.size() >= kHeaderBytes && packet[0] == kControl && packet[1] == type;
}

ByteView number_of(ByteView packet) {
  return packet.subspan(4, 4);
}

ByteView stamp_of(ByteView packet) {
  return packet.subspan(8, 4);
}

ByteView destination_of(ByteView packet) {
  return packet.subspan(12, 4);
}

}  // namespace

SrtEcho::HeardAt SrtEcho::watch() {
  return heard_at_ = std::make_shared<std::atomic<Instant>>(kLongAgo);
}

ByteView SrtEcho::from_libsrt(ByteView packet) {
  if (is(kAck, packet) && packet.size() > kLightAckBytes) ack_.assign(packet.begin(), packet.end());
  if (!is(kKeepAlive, packet) || ack_.empty() ||
      !std::ranges::equal(destination_of(ack_), destination_of(packet)))
    return packet;
  std::ranges::copy(stamp_of(packet), ack_.begin() + 8);
  return ack_;
}

ByteView SrtEcho::from_caller(Instant now, ByteView packet) {
  if (!is(kAckAck, packet)) return packet;
  *heard_at_ = now;
  const bool is_repeat = !answer_.empty() && std::ranges::equal(number_of(answer_), number_of(packet)) &&
                         std::ranges::equal(destination_of(answer_), destination_of(packet));
  answer_.assign(packet.begin(), packet.end());
  if (is_repeat) answer_[1] = kKeepAlive;
  return answer_;
}

}  // namespace holdfast::inline transport
