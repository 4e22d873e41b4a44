#pragma once

#include <limits>
#include <vector>

#include "check/findings.h"
#include "check/world.h"

namespace holdfast::check {

// A frame's place among all that were made, through every run of the encoder.
using FrameIndex = std::uint32_t;
inline constexpr FrameIndex kNoFrame = std::numeric_limits<FrameIndex>::max();

struct Frame {
  FrameId id{};
  FrameKind kind{};
  FrameId reference_id{};
  FrameIndex reference = kNoFrame;
  std::uint64_t checksum = 0;
  TrueTime captured{};
  TrueTime made{};
  std::uint32_t bytes = 0;
  std::uint32_t join_key_bytes = 0;  // zero if no join key holds its picture
  bool starts_run = false;
  bool was_common = false;
};

struct Key {
  TrueTime made{};
  FrameIndex frame = kNoFrame;
  bool starts_run = false;
  bool is_join_key = false;
  const StoredLog* log = nullptr;
};

struct Citation {
  SessionId session{};
  std::uint32_t report = 0;
};

struct Declaration {
  TrueTime at{};
  FrameIndex frame = kNoFrame;
  std::vector<Citation> cited;
};

struct SessionEnd {
  SessionId session{};
  TrueTime at{};
};

// What the encoder's logs say. Reading them also judges whatever they alone can show.
class Stream {
 public:
  Stream(const Records& records, Findings& findings);

  [[nodiscard]] FrameIndex find(Epoch epoch, FrameId id) const;
  // What a loss-free chain of deltas would have cost for the captures in `span`.
  [[nodiscard]] std::uint64_t chain_bytes(TimeSpan span) const;

  std::vector<Frame> frames;
  std::vector<Key> keys;                  // oldest first
  std::vector<Declaration> declarations;  // oldest first
  std::vector<SessionEnd> session_ends;
  std::vector<TrueTime> reports_heard;
  std::uint64_t events = 0;
  TrueTime last_event{};

 private:
  class LogScan;

  struct Run {
    Epoch epoch{};
    FrameIndex first = 0;
    FrameIndex end = 0;
  };
  struct ChainCost {
    TrueTime captured{};
    std::uint64_t bytes_so_far = 0;
  };

  std::vector<Run> runs_;
  std::vector<ChainCost> chain_;
};

}  // namespace holdfast::check
