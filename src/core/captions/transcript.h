#pragma once

#include <optional>
#include <unordered_map>
#include <unordered_set>

#include "core/captions/dated_line.h"
#include "core/wire/transcript.h"

namespace holdfast::inline core {

// All of a lecture's captions, as one server or viewer has them. It gets the lines that it missed from one
// other at a time, apart from the live ones, which a backlog of hours would hold up.
//
// A line that is struck out keeps its place, with no text. The strike is one more line with no text, whose id
// has every bit turned. So it spreads and is stored as lines are, and no copy of the text undoes it.
class Transcript {
 public:
  // Some 40 hours of speech.
  static constexpr std::size_t kMostLines = 50'000;
  static constexpr Duration kSummaryInterval = 1s;

  // `id` must differ at each start.
  explicit Transcript(std::uint64_t id) : id_(id) {}

  void add(Instant now, const wire::CaptionLine& line);
  // False if it knew of that strike.
  bool strike(Instant now, std::uint64_t line);
  [[nodiscard]] bool is_struck(std::uint64_t line) const { return struck_.contains(line); }
  [[nodiscard]] std::size_t strikes() const { return struck_.size(); }
  // Takes the text from those that are struck out.
  [[nodiscard]] wire::Captions censored(wire::Captions captions) const;
  // Each returns what to ask the sender for next.
  std::optional<wire::TranscriptRequest> on_message(Instant now, const wire::TranscriptSummary& summary);
  std::optional<wire::TranscriptRequest> on_message(Instant now, const wire::TranscriptPage& page);
  // Empty if the request is for another transcript.
  [[nodiscard]] std::vector<wire::TranscriptPage> answer(Instant now, const wire::TranscriptRequest& request,
                                                         std::size_t most_pages,
                                                         std::size_t page_bytes) const;

  [[nodiscard]] wire::TranscriptSummary summary() const { return {id_, size(), digest_}; }
  [[nodiscard]] std::uint32_t size() const { return static_cast<std::uint32_t>(lines_.size()); }
  [[nodiscard]] wire::CaptionLine line(Instant now, std::uint32_t number) const;

 private:
  struct Sender {
    std::uint64_t log = 0;
    std::uint32_t next = 0;  // it has all of the sender's lines before this
    std::uint32_t count = 0;
  };

  [[nodiscard]] std::optional<wire::TranscriptRequest> request_of(const Sender& sender) const;

  std::uint64_t id_;
  std::vector<DatedLine> lines_;
  std::unordered_map<std::uint64_t, std::uint32_t> numbers_;  // by id
  std::unordered_set<std::uint64_t> struck_;
  std::uint64_t digest_ = 0;
  std::vector<Sender> senders_;  // the last heard comes last
  std::uint64_t reading_ = 0;    // the log that it has turned to
  Instant read_at_ = kLongAgo;   // when it did, or last got a page
};

}  // namespace holdfast::inline core
