#pragma once

#include <deque>
#include <optional>

#include "core/captions/dated_line.h"

namespace holdfast::inline core {

// For so long a line is passed on as a caption. The lines of a longer absence would keep a student from the
// live ones for minutes, so they are only in the transcript.
inline constexpr Duration kCaptionLife = 5min;
// For so long a relay offers a post to the encoders. One that restarts is sent all of these before a new one.
inline constexpr Duration kPostLife = 60s;
// A line follows only one that is so young that an encoder can still get it.
inline constexpr Duration kLongestCaptionGap = kPostLife / 2;
// For so long a viewer keeps a line back until it has the one before, which may have been lost with a relay.
inline constexpr Duration kLongestCaptionHold = 5s;

// The lines that one server or viewer has, in the order in which it got them. It reads each sender's log with
// no gap, and takes each line once. So the lines of one relay keep their order by whatever paths they come,
// and nobody has to agree on a numbering.
class CaptionLog {
 public:
  explicit CaptionLog(std::uint64_t id, Duration life = kCaptionLife) : id_(id), life_(life) {}

  // Does nothing if it is passing on that line already.
  void add(Instant now, const wire::CaptionLine& line);
  void append(Instant now, const wire::CaptionLine& line);
  // Adds the lines that follow on from what it has of the sender's log, but no post that is overtaken.
  // Returns how far it has then read.
  wire::CaptionRequest take(Instant now, const wire::Captions& captions, bool are_posts = false);
  [[nodiscard]] bool is_reading(std::uint64_t log) const;
  [[nodiscard]] bool has(std::uint64_t line) const;
  // A later line has waited so long for one that is missing that viewers would get this one out of order.
  [[nodiscard]] bool is_overtaken(Instant now, std::uint64_t line, Duration age) const;
  // The id of the line that was added last, or zero if a new line should not follow it.
  [[nodiscard]] std::uint64_t newest(Instant now) const;
  // The lines that were added since the last call.
  std::vector<wire::CaptionLine> take_news(Instant now);

  // As many lines from that number on as fit `max_bytes`.
  [[nodiscard]] wire::Captions read(Instant now, std::uint32_t from,
                                    std::size_t max_bytes = kMaxMessageBytes - sizeof(SessionId) -
                                                            wire::FleetCaptions::kAddedBytes) const;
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
  using Entry = DatedLine;
  // Of a line that came without the one before it.
  struct Gap {
    std::uint64_t missing = 0;
    Instant posted_at;
    Instant found_at;
  };

  [[nodiscard]] wire::CaptionLine line(Instant now, std::uint32_t number) const;

  std::uint64_t id_;
  Duration life_;
  std::vector<Gap> gaps_;
  std::deque<Entry> entries_;  // expired ones stay a while, so that a late repeat of a post is known
  std::uint32_t begin_ = 0;    // the number of the first
  std::uint32_t news_from_ = 0;
  std::vector<wire::CaptionRequest> senders_;  // the last heard comes last
  Instant announce_at_ = kNever;
  Duration repeat_after_{};
};

}  // namespace holdfast::inline core
