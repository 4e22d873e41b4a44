#include "ts_sender.h"

#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <optional>

#include "core/base/bytes.h"
#include "media/input/ffmpeg.h"
#include "transport/net/clock.h"
#include "transport/net/wait.h"

namespace holdfast {
namespace {

constexpr int kPacketBytes = 188;

// The decoding time of the PES that starts in this packet.
std::optional<Duration> stamp_of(ByteView packet) {
  if ((packet[1] & 0x40) == 0) return std::nullopt;
  const ByteView pes = packet.subspan((packet[3] & 0x20) != 0 ? 5 + packet[4] : 4);
  if (pes[0] != 0 || pes[1] != 0 || pes[2] != 1) return std::nullopt;
  const ByteView field = pes.subspan((pes[7] & 0x40) != 0 ? 14 : 9);
  const std::int64_t ticks = (std::int64_t{field[0] & 0x0e} << 29) | (field[1] << 22) |
                             ((field[2] >> 1) << 15) | (field[3] << 7) | (field[4] >> 1);
  return Duration{1s} * ticks / 90'000;
}

void send(const std::stop_token& stop, Sending sending) {
  std::ifstream file(sending.file, std::ios::binary);
  const Bytes bytes(std::istreambuf_iterator<char>(file), {});
  AVIOContext* io = nullptr;
  ASSERT_GE(avio_open(&io, sending.to.c_str(), AVIO_FLAG_WRITE), 0);
  const Instant start = monotonic_now();
  Instant due = start;
  std::optional<Duration> furthest;
  for (std::size_t place = 0; place + kPacketBytes <= bytes.size() && !stop.stop_requested();
       place += kPacketBytes) {
    const ByteView packet = ByteView(bytes).subspan(place, kPacketBytes);
    const std::optional<Duration> stamp = stamp_of(packet);
    if (stamp) {
      if (!furthest || *stamp < *furthest - 1s) furthest = stamp;
      due += std::max(*stamp - *furthest, Duration{});
      furthest = std::max(*furthest, *stamp);
      avio_flush(io);
      sleep_until(stop, due);
    }
    avio_write(io, packet.data(), kPacketBytes);
    const bool starts_a_picture = stamp && packet[2] == 0;
    if (starts_a_picture && sending.stall > 0s && due >= start + sending.stall_at) {
      avio_flush(io);
      sleep_until(stop, due + std::exchange(sending.stall, {}));
    }
  }
  avio_flush(io);
  sleep_until(stop, due + 1s);  // SRT discards what is under way when it closes
  avio_closep(&io);
}

}  // namespace

std::jthread send_transport_stream(Sending sending) {
  std::signal(SIGPIPE, SIG_IGN);
  return std::jthread(send, std::move(sending));
}

}  // namespace holdfast
