#pragma once

#include <deque>
#include <optional>

#include "core/wire/captions.h"

namespace holdfast::inline core {

// For so long a line is passed on: to a late joiner, or to a viewer who was cut off.
inline constexpr Duration kCaptionLife = 60s;
// A line follows only one that is so young that every viewer can still get it.
inline constexpr Duration kLongestCaptionGap = kCaptionLife / 2;

// The lines that one server or viewer has, in the order in which it got them. It reads each sender's log with
// no gap, and takes each line once. So the lines of one relay keep their order by whatever paths they come,
// and nobody has to agree on a numbering.
class CaptionLog {
 public:
  explicit CaptionLog(std::uint64_t id) : id_(id) {}

  // Does nothing if it has that line already.
  void add(Instant now, const wire::CaptionLine& line);
  // Adds the lines that follow on from what it has of the sender's log. Returns how far it has then read.
  wire::CaptionRequest take(Instant now, const wire::Captions& captions);
  [[nodiscard]] bool has(std::uint64_t line) const;
  // The id of the line that was added last, or zero if a new line should not follow it.
  [[nodiscard]] std::uint64_t newest(Instant now) const;
  // The lines that were added since the last call.
  std::vector<wire::CaptionLine> take_news(Instant now);

  // As many lines from that number on as fit `max_bytes`.
  [[nodiscard]] wire::Captions read(Instant now, std::uint32_t from,
                                    std::size_t max_bytes = kMaxMessageBytes - sizeof(SessionId)) const;
  // Empty if the request is for another log. A receiver that still lacks lines asks again.
  [[nodiscard]] std::vector<wire::Captions> answer(Instant now, const wire::CaptionRequest& request) const;
  // The newest lines, if it is time to send them to every receiver: at once, and then ever less often. So a
  // loss is usually mended with no round trip, and a sender keeps nothing for each receiver.
  std::optional<wire::Captions> announce(Instant now);
  [[nodiscard]] Instant deadline() const { return announce_at_; }

  [[nodiscard]] std::uint64_t id() const { return id_; }
  [[nodiscard]] std::uint32_t oldest(Instant now) const;
  [[nodiscard]] std::uint32_t end() const { return begin_ + static_cast<std::uint32_t>(entries_.size()); }

 private:
  struct Entry {
    wire::CaptionLine line;
    Instant posted_at;
  };

  [[nodiscard]] wire::CaptionLine line(Instant now, std::uint32_t number) const;

  std::uint64_t id_;
  std::deque<Entry> entries_;  // expired ones stay a while, so that a late copy is known
  std::uint32_t begin_ = 0;    // the number of the first
  std::uint32_t news_from_ = 0;
  std::vector<wire::CaptionRequest> senders_;  // the last heard comes last
  Instant announce_at_ = kNever;
  Duration repeat_after_{};
};

}  // namespace holdfast::inline core
