#pragma once

#include <limits>
#include <vector>

#include "lab/check/findings.h"
#include "lab/check/soundtrack.h"
#include "lab/check/world.h"
#include "service/records/event_codec.h"

namespace holdfast::inline lab::check {

// A frame's place among all that were made: by run, then by capture, then by version.
using FrameIndex = std::uint32_t;
inline constexpr FrameIndex kNoFrame = std::numeric_limits<FrameIndex>::max();

struct Frame {
  FrameId id{};
  std::uint8_t version = 0;
  FrameKind kind{};
  std::uint32_t run = 0;
  FrameId reference_id{};
  FrameIndex reference = kNoFrame;
  FrameIndex next = kNoFrame;  // the first of a later capture, in this run or a later one
  std::uint8_t reference_version = 0;
  std::uint8_t refresh_slot = kNoSlot;
  std::uint64_t checksum = 0;
  TrueTime captured{};
  TrueTime made{};
  std::uint32_t bytes = 0;
  std::uint32_t price = 0;           // at full quality, if the screen is synthetic
  std::uint32_t join_key_bytes = 0;  // zero if no join key holds its picture
  bool has_checkpoint = false;
  bool starts_run = false;
};

// The frames that one encoder process made in one term.
struct Run {
  const StoredLog* log = nullptr;
  Epoch epoch{};
  Term term{};
  TrueTime began{};
  FrameIndex first = 0;
  FrameIndex end = 0;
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
  const StoredLog* log = nullptr;
  TrueTime at{};
  FrameIndex frame = kNoFrame;
  std::vector<Citation> cited;
};

using CaptureId = std::pair<Epoch, std::uint32_t>;

// What a lecture's leaders said that they keep to.
struct Promise {
  std::uint32_t max_kbps = 0;
  std::uint32_t guaranteed_kbps = 0;  // zero unless it is dense
  std::uint32_t window_bytes = 0;
};

// The frames, keys and declarations in the encoders' logs.
class Stream {
 public:
  Stream(const Records& records, Findings& findings);

  [[nodiscard]] FrameIndex find(Epoch epoch, FrameId id, std::uint8_t version) const;
  [[nodiscard]] FrameIndex find(const Event& event) const {
    return find(event.epoch, event.frame, event.version);
  }
  [[nodiscard]] bool is_captured_later(FrameIndex frame, FrameIndex than) const;
  // How many captures back its reference is.
  [[nodiscard]] std::int64_t reach(const Frame& frame) const;
  // What a loss-free chain of deltas would have cost for the captures in `span`.
  [[nodiscard]] std::uint64_t chain_bytes(TimeSpan span) const { return chain_.bytes(span); }

  std::vector<const StoredLog*> logs;
  std::vector<Run> runs;  // earliest first
  std::vector<Frame> frames;
  std::vector<Key> keys;                       // oldest first
  std::vector<Declaration> declarations;       // oldest first
  std::map<CaptureId, std::uint32_t> changes;  // in bytes, of a synthetic screen
  Promise promise;
  Soundtrack sound;
  std::vector<TrueTime> reports_heard;
  std::vector<TrueTime> leads;  // when an encoder started to lead, earliest first
  Duration capture_interval{};  // the median

 private:
  struct Reading;

  void read(const StoredLog& log, Reading& reading);
  void lay_out(Reading& reading, Findings& findings);
  void link_frames();
  void add_copy(const StoredLog& log, const StampedEvent& made, Findings& findings);
  void add_declarations(Reading& reading, Findings& findings);

  std::multimap<std::pair<Epoch, Term>, std::uint32_t> runs_by_term_;
  RunningCost chain_;
};

}  // namespace holdfast::inline lab::check
