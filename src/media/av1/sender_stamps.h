#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "core/base/sender_stamp.h"

namespace holdfast::inline media {

// Orders the stamps of one sender that came by different ways: its two outputs, or this encoder and the
// other. Each way may count from an origin of its own, so two lines are tied by a picture that both had. Any
// thread may call.
class SenderStamps {
 public:
  // A picture that is older than one shown so long ago is better than none.
  static constexpr Duration kLongestHold = 8s;
  // Stamps are rounded to milliseconds on some ways.
  static constexpr Duration kSameTime = 2ms;

  static std::uint16_t draw_line();

  // A picture was read here, or captured by another run, at that time. If its references were lost, what it
  // `shows` is mostly the picture of that earlier time.
  void note(Instant at, const SenderStamp& stamp, std::optional<Duration> shows = {});
  // The same, for the newest that the class has been shown.
  void note_shown(Instant at, const SenderStamp& stamp, bool is_standby);
  [[nodiscard]] bool is_before(Instant now, const SenderStamp& own, const SenderStamp& shown) const;
  // When that line's time zero would be due, to keep step with the leader.
  [[nodiscard]] std::optional<Instant> leaders_origin(Instant now, std::uint16_t line) const;

  // What the picture of that time shows, with its print if it was noted.
  [[nodiscard]] SenderStamp find(std::uint16_t line, Duration time) const;
  // How long after `shown` the sender stamped `own`. Nothing, if no picture ties their lines.
  [[nodiscard]] std::optional<Duration> lead(const SenderStamp& own, const SenderStamp& shown) const;
  // The same, for lines that are known to be one sender's. If it codes them apart, each goes by the least
  // delay that it has lately had.
  [[nodiscard]] std::optional<Duration> likely_lead(const SenderStamp& own, const SenderStamp& shown) const;

 private:
  struct Sighting {
    Instant at;
    Duration time;
    std::uint32_t print;
    std::optional<Duration> shows;
  };
  struct Line {
    std::uint16_t id;
    Instant began_at;
    std::deque<Sighting> pictures;
  };
  // From one line's times to another's.
  using Offset = std::optional<Duration>;

  static Offset by_prints(const Line& own, const Line& shown);
  static Offset by_delays(const Line& own, const Line& shown);
  std::optional<Duration> lead_by(Offset (*tie)(const Line&, const Line&), const SenderStamp& own,
                                  const SenderStamp& shown) const;

  mutable std::mutex mutex_;
  std::deque<Line> lines_;
  SenderStamp shown_;
  Instant shown_at_ = kLongAgo;
  bool is_standby_ = false;  // when that was told
};

}  // namespace holdfast::inline media
