#pragma once

#include <string>
#include <vector>

#include "lab/check/evidence.h"

namespace holdfast::inline lab::check {

// A displayed frame that was captured later than any before it in that life.
struct Picture {
  TrueTime at{};
  TrueTime captured{};
  TrueTime asked{};  // for the join that led to it
  FrameIndex frame = kNoFrame;
  RelayIndex relay = 0;
  bool opens_life = false;
};

// From one picture to the next, or to the end of the watch.
struct Gap {
  TimeSpan span;
  Duration net{};
  // When check 6's time starts. kForever if check 5 applies.
  TrueTime returns_from = kForever;
  bool is_touched = false;
  bool is_raw = false;  // none of the viewer's own blocks touches it

  [[nodiscard]] bool is_return() const { return returns_from != kForever; }
};

// From asking to a picture, a refusal, or the end of that life.
struct Wait {
  TimeSpan span;
  bool got_picture = false;
  bool is_first_picture = false;
};

struct Seat {
  RelayId relay{};
  TimeSpan span;
  ViewerId life{};
};

// The first burst of one key frame to one life.
struct KeySent {
  TrueTime at{};
  FrameIndex frame = kNoFrame;
  RelayId relay{};
  bool is_join_key = false;
};

// When it leaves, or a block begins after which nothing can reach it.
TrueTime end_of_stay(const World& world, const DescribedViewer& viewer);

// One viewer's time in the run, in the terms that the timing promises use.
class Watch {
 public:
  Watch(const Evidence& known, const Subject& viewer);

  // The same time, as if no server's fault blocked it.
  [[nodiscard]] Watch with_own_blocks_only() const;
  // When its own blocks act. One that takes no time lasts a microsecond.
  [[nodiscard]] SpanSet own_blocked() const;
  // The index of the first gap that ends after `at`, or the number of gaps.
  [[nodiscard]] std::size_t gap_at(TrueTime at) const;

  [[nodiscard]] std::vector<const Block*> touching(TimeSpan span) const;
  // When check 6's time starts for a span that these blocks touch, or kForever if they are short and mild.
  [[nodiscard]] TrueTime return_start(const std::vector<const Block*>& touched, TimeSpan span,
                                      const Picture* opening = nullptr) const;
  // On that relay's stream, and between it and this viewer.
  [[nodiscard]] std::vector<Block> blocks_via(RelayId relay) const;
  [[nodiscard]] std::vector<Block> partitions_from(RelayId relay) const;
  // J, for the wait or the gap `span`.
  [[nodiscard]] Duration join_bound(TimeSpan span) const;
  [[nodiscard]] TrueTime first_refusal(TimeSpan span) const;
  [[nodiscard]] TrueTime first_told_no(TimeSpan span) const;
  [[nodiscard]] TimeSpan up_to_refusal(TimeSpan span) const;
  [[nodiscard]] std::string describe_gap(std::size_t index) const;

  const Evidence& evidence;
  const Subject& subject;
  TrueTime until{};
  std::vector<Picture> pictures;
  std::vector<Gap> gaps;  // gaps[i] follows pictures[i]
  std::vector<Wait> waits;
  std::vector<TrueTime> refusals;  // that a relay gave and that left it no seat: only these end a wait
  std::vector<TrueTime> told_no;   // those, and any other that the player showed
  std::vector<Seat> seats;         // by its own record
  std::vector<KeySent> keys_sent;
  std::multimap<FrameIndex, TrueTime> keys_confirmed;
  std::vector<Block> blocks;  // by their start
  SpanSet blocked;
  SpanSet blocked_for_a_while;  // without the blocks that never end
  std::vector<const Membership*> memberships;
  SpanSet member;

 private:
  void read_own_steps(const Life& life, TrueTime life_ends);
  void read_relay_steps(const Life& life);
  [[nodiscard]] TimeSpan gap_after(std::size_t picture) const;
  void add_feeders(const Picture& opening, TimeSpan gap, std::vector<Seat>& found) const;
  [[nodiscard]] TrueTime first_answer(TrueTime asked) const;
  [[nodiscard]] std::vector<Seat> carriers() const;
  void add_only_seats(const Picture& opening, TimeSpan gap, std::vector<Seat>& found) const;
  [[nodiscard]] SpanSet unable_to_feed(RelayId relay) const;
  [[nodiscard]] SpanSet fed_by_others(RelayId relay, TimeSpan span, std::map<RelayId, SpanSet>& unable) const;
  [[nodiscard]] bool is_severe(const FaultNote& fault) const;
  void find_blocks();
  void index_blocks();
  void find_gaps();

  std::map<const FaultNote*, SpanSet> blocked_by_;  // for how long each fault blocked this viewer
  std::vector<TrueTime> latest_ends_;               // of `blocks` up to each one
};

}  // namespace holdfast::inline lab::check
