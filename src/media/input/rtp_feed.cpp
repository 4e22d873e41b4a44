#include "media/input/rtp_feed.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "transport/net/clock.h"
#include "transport/ts/ts_packet.h"

namespace holdfast::inline media {
namespace {

// The layouts are those of RFC 3550, sections 5.1 and 6.
constexpr std::size_t kHeaderBytes = 12;
constexpr std::size_t kWordBytes = 4;
constexpr int kVersion = 2;
constexpr int kTransportStreamType = 33;
constexpr int kFirstRtcpType = 192;
constexpr int kLastRtcpType = 223;
constexpr int kGoodbye = 203;

constexpr Duration kMaxReordering = 100ms;
constexpr std::size_t kMaxEarlyPackets = 500;
// A packet that is further behind than this comes from a sender who has started again.
constexpr int kMaxLateness = 100;

bool is_rtcp(ByteView datagram) {
  return datagram.size() >= kWordBytes && datagram[1] >= kFirstRtcpType && datagram[1] <= kLastRtcpType;
}

bool says_goodbye(ByteView reports) {
  while (is_rtcp(reports) && reports[1] != kGoodbye) {
    reports = reports.subspan(std::min(reports.size(), kWordBytes * (1 + number_at(reports, 2))));
  }
  return is_rtcp(reports);
}

ByteView payload_of(ByteView packet) {
  const bool is_padded = (packet[0] & 0x20) != 0;
  const bool has_extension = (packet[0] & 0x10) != 0;
  std::size_t header = kHeaderBytes + (kWordBytes * (packet[0] & 0x0f));
  if (has_extension) {
    if (header + kWordBytes > packet.size()) return {};
    header += kWordBytes * (1 + number_at(packet, header + 2));
  }
  const std::size_t overhead = header + (is_padded ? packet.back() : 0);
  return overhead > packet.size() ? ByteView() : packet.subspan(header, packet.size() - overhead);
}

class RtpFeed final : public ByteFeed {
 public:
  RtpFeed(std::unique_ptr<ByteFeed> datagrams, ByteView first) : datagrams_(std::move(datagrams)) {
    put(first);
  }

  int read(std::span<std::uint8_t> into) override {
    if (ready_.empty()) {
      const int bytes = datagrams_->read(datagram_);
      if (bytes < 0) return bytes;
      const ByteView datagram = ByteView(datagram_).first(static_cast<std::size_t>(bytes));
      if (says_goodbye(datagram)) return AVERROR_EOF;
      if (is_rtp_transport_stream(datagram)) put(datagram);
      release(monotonic_now() - kMaxReordering);
    }
    return move_bytes(ready_, into);
  }

 private:
  struct Early {
    Instant came;
    Bytes payload;
  };

  void put(ByteView packet) {
    const int number = number_at(packet, 2);
    const std::pair source(number_at(packet, 8), number_at(packet, 10));
    const int ahead = static_cast<std::int16_t>(number - next_);
    const bool starts = std::exchange(source_, source) != source || ahead < -kMaxLateness;
    if (starts) {
      release(kNever);
      next_ = number;
    } else if (ahead < 0) {
      return;
    }
    const ByteView payload = payload_of(packet);
    early_.try_emplace(starts ? next_ : next_ + ahead, monotonic_now(),
                       Bytes(payload.begin(), payload.end()));
    release(kLongAgo);
  }

  // A missing packet is given up if the one after it came before `lost_before`.
  void release(Instant lost_before) {
    while (!early_.empty()) {
      const auto& [number, early] = *early_.begin();
      if (number != next_ && early.came >= lost_before && early_.size() <= kMaxEarlyPackets) return;
      ready_.insert(ready_.end(), early.payload.begin(), early.payload.end());
      next_ = number + 1;
      early_.erase(early_.begin());
    }
  }

  std::unique_ptr<ByteFeed> datagrams_;
  Bytes datagram_ = Bytes(kMaxDatagramRead);
  std::optional<std::pair<int, int>> source_;
  std::int64_t next_ = 0;  // RTP's number, which here does not wrap
  std::map<std::int64_t, Early> early_;
  Bytes ready_;
};

}  // namespace

bool is_rtp_media(ByteView datagram) {
  return datagram.size() >= kHeaderBytes && datagram[0] >> 6 == kVersion && !is_rtcp(datagram);
}

bool is_rtp_transport_stream(ByteView datagram) {
  return is_rtp_media(datagram) && (datagram[1] & 0x7f) == kTransportStreamType;
}

std::unique_ptr<ByteFeed> unpack_rtp(std::unique_ptr<ByteFeed> datagrams, ByteView first) {
  return std::make_unique<RtpFeed>(std::move(datagrams), first);
}

}  // namespace holdfast::inline media
