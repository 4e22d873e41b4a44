#pragma once

#include <map>

#include "core/base/time.h"
#include "transport/whip/rtp_packet.h"

namespace holdfast::inline transport {

// Puts the packets of one track in order, and asks for those that are missing.
class RtpTrack {
 public:
  // It waits `patience` for a missing packet.
  RtpTrack(int ticks_a_second, Duration patience) : ticks_a_second_(ticks_a_second), patience_(patience) {}

  void put(Instant now, RtpPacket packet);
  std::optional<RtpPacket> take(Instant now);
  // When a packet with that stamp would have come, had it been as quick as the first. For each in turn.
  Instant time_of(std::uint32_t stamp);
  // The same for sound, whose stamps may have stood still through a pause.
  Instant time_after_pause(Duration paused, std::uint32_t stamp);

  [[nodiscard]] std::optional<std::uint32_t> source() const { return source_; }
  struct SendersReport {
    std::uint32_t time = 0;   // in 65536ths of a second
    std::uint32_t stamp = 0;  // of that moment
    std::uint32_t packets = 0;
  };
  // False if it has sent packets since its last, and none has come.
  bool note_report(Instant now, const SendersReport& report);
  // Moves its times to where the two tracks' last reports put them, if that is far.
  void keep_step_with(const RtpTrack& other);
  void report_reception(Instant now, Bytes& to);
  void report_missing(Instant now, Bytes& to);
  // The last packets before a still screen leave no gap when they are lost.
  void ask_for_more(Instant now, Bytes& to);

 private:
  struct Waiting {
    RtpPacket packet;
    Instant came_at;
    Instant asked_at = kLongAgo;  // for those that are missing before it
  };

  [[nodiscard]] Instant time_at(std::uint32_t stamp) const;

  int ticks_a_second_;
  Duration patience_;
  std::optional<std::uint32_t> source_;
  std::map<std::int64_t, Waiting> waiting_;
  std::size_t waiting_bytes_ = 0;
  std::int64_t next_ = 0;
  std::int64_t newest_ = 0;
  std::optional<Instant> last_time_;  // by the last time_after_pause()
  Instant began_at_;
  std::uint32_t last_stamp_ = 0;
  std::int64_t ticks_ = 0;

  std::int64_t lost_ = 0;
  // Since the share of lost packets was last reckoned.
  std::int64_t expected_lately_ = 0;
  std::int64_t lost_lately_ = 0;
  std::optional<SendersReport> report_;
  Instant report_came_at_;
  Instant heard_at_ = kLongAgo;
  Instant asks_for_more_at_ = kNever;
};

}  // namespace holdfast::inline transport
