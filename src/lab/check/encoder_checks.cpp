#include "lab/check/encoder_checks.h"

#include <array>
#include <utility>

#include "lab/check/bounds.h"

namespace holdfast::inline lab::check {
namespace {

// Follows what one encoder process holds, from the frames that it made or verified.
class EncoderJudge {
 public:
  EncoderJudge(const Stream& stream, const StoredLog& log, Duration clock_error, Findings& findings)
      : stream_(stream),
        findings_(findings),
        held_(stream.frames.size()),
        common_from_(stream.frames.size(), kForever) {
    slots_.fill(kNoFrame);
    for (const Declaration& declaration : stream.declarations) {
      if (declaration.log != &log) {
        common_from_[declaration.frame] =
            std::min(common_from_[declaration.frame], declaration.at - clock_error);
      }
    }
  }

  void take(TrueTime at, const Event& event) {
    if (event.kind == EventKind::kVerified) {
      take_verified(at, event);
    } else if (event.kind == EventKind::kMade || event.kind == EventKind::kCheckpointed) {
      leads_ = true;
      take_made(at, event);
    } else if (event.kind == EventKind::kSteppedDown) {
      leads_ = false;
    } else if (event.kind == EventKind::kCommonDeclared && stream_.find(event) != kNoFrame) {
      common_from_[stream_.find(event)] = -kForever;
    }
  }

  [[nodiscard]] bool is_behind(TrueTime at) const { return !leads_ && at > behind_since(); }
  [[nodiscard]] TrueTime behind_since() const { return newest_captured_ + kKeySpacing; }

 private:
  void take_verified(TrueTime at, const Event& event) {
    const FrameIndex index = stream_.find(event);
    if (index == kNoFrame || !is_as_made(event, stream_.frames[index])) {
      findings_.add(Rule::kMismatch, at, "an encoder verified frame {}, which was not made that way",
                    event.frame);
    } else if (!is_key(event.frame_kind) && !holds(stream_.frames[index].reference)) {
      findings_.add(Rule::kBrokenChain, at,
                    "an encoder verified frame {} with no unbroken chain to a key frame", event.frame);
    } else if (leads_) {
      held_[index] = true;  // what a leader decodes does not enter the slots that it predicts from
    } else {
      hold(index, event.frame_kind);
    }
  }

  void take_made(TrueTime at, const Event& event) {
    const FrameIndex index = stream_.find(event);
    if (index == kNoFrame) {
      return;
    }
    if (event.frame_kind == FrameKind::kJoinKey || event.kind == EventKind::kCheckpointed) {
      if (!holds(index)) {
        findings_.add(Rule::kBrokenChain, at,
                      "an encoder made a join key of frame {}, which it had not verified", event.frame);
      }
      return;
    }
    if (!is_key(event.frame_kind)) {
      judge_reference(at, event, stream_.frames[index]);
    }
    hold(index, event.frame_kind);
  }

  void judge_reference(TrueTime at, const Event& event, const Frame& frame) {
    if (frame.reference != kNoFrame && !holds(frame.reference)) {
      findings_.add(Rule::kBrokenChain, at, "frame {} predicts from {}, which its encoder had not verified",
                    event.frame, event.reference);
    } else if (frame.reference == kNoFrame || event.read_slot >= slots_.size() ||
               slots_.at(event.read_slot) != frame.reference) {
      findings_.add(Rule::kBrokenChain, at, "frame {} reads slot {}, which does not hold its reference {}",
                    event.frame, event.read_slot, event.reference);
    }
    if (event.count > kMaxReferences ||
        (event.refresh_slot != kNoSlot && event.refresh_slot >= slots_.size())) {
      findings_.add(Rule::kTooManyReferences, at, "at frame {} the encoder kept more than {} references",
                    event.frame, kMaxReferences);
    }
    // A spine frame that skips its forerunner is an anchor, whatever its label. A run's first has none.
    const bool is_anchor =
        frame.kind == FrameKind::kAnchor ||
        (frame.kind == FrameKind::kSpine && !frame.starts_run && event.reference != newest_spine_);
    if (is_anchor && (frame.reference == kNoFrame || common_from_[frame.reference] > at)) {
      findings_.add(Rule::kAnchor, at, "anchor {} predicts from frame {}, which was never declared common",
                    event.frame, event.reference);
    }
  }

  static bool is_as_made(const Event& event, const Frame& frame) {
    if (event.frame_kind == FrameKind::kCheckpoint)
      return event.checksum == frame.checksum && frame.has_checkpoint;
    return event.checksum == frame.checksum &&
           (event.frame_kind == FrameKind::kJoinKey ? frame.join_key_bytes != 0
                                                    : is_key(event.frame_kind) == is_key(frame.kind));
  }

  [[nodiscard]] bool holds(FrameIndex frame) const { return frame != kNoFrame && held_[frame]; }

  void hold(FrameIndex index, FrameKind kind) {
    const Frame& frame = stream_.frames[index];
    held_[index] = true;
    newest_captured_ = std::max(newest_captured_, frame.captured);
    if (is_key(kind)) {
      slots_.fill(index);
    } else if (frame.refresh_slot < slots_.size()) {
      slots_.at(frame.refresh_slot) = index;
    }
    newest_spine_ = kind == FrameKind::kInner ? newest_spine_ : frame.id;
  }

  const Stream& stream_;
  Findings& findings_;
  std::vector<bool> held_;
  std::vector<TrueTime> common_from_;
  std::array<FrameIndex, kMaxReferences> slots_{};
  FrameId newest_spine_{};
  TrueTime newest_captured_ = -kForever;
  bool leads_ = false;
};

// A time for which an encoder that does not lead is far behind.
struct Spell {
  TimeSpan span;     // from its first event to its last
  TrueTime began{};  // which can be long before any event
  std::set<FrameIndex> keys_taken;
};

// An encoder that is dead or paused asks for no key.
TrueTime running_since(const World& world, const StoredLog& log, TrueTime running_at) {
  TrueTime since = -kForever;
  for (const FaultNote* fault : world.faults_of(encoder_id(log.owner.encoder))) {
    if ((fault->kind == FaultKind::kKill || fault->kind == FaultKind::kPause) && fault->until <= running_at) {
      since = std::max(since, fault->until);
    }
  }
  return since;
}

// A spell explains the first key that follows its start, and those that were made and taken while it lasted.
void add_owed_keys(const Stream& stream, const Spell& spell, Duration clock_error, std::set<TrueTime>& owed) {
  bool is_first = true;
  for (const Key& key : stream.keys) {
    const bool follows =
        key.made >= spell.span.from - clock_error && key.made <= spell.span.until + kKeyCauseLasts;
    const bool is_taken = key.made >= spell.began - clock_error && spell.keys_taken.contains(key.frame);
    if ((follows && std::exchange(is_first, false)) || is_taken) {
      owed.insert(key.made);
    }
  }
}

}  // namespace

std::set<TrueTime> judge_encoders(const World& world, const Stream& stream, Duration clock_error,
                                  Findings& findings) {
  std::vector<Spell> spells;
  for (const StoredLog* log : stream.logs) {
    EncoderJudge judge(stream, *log, clock_error, findings);
    EventReader reader(*log);
    bool is_behind = false;
    for (StampedEvent stamped; reader.next(stamped);) {
      const auto& [at, event] = stamped;
      const bool was_behind = std::exchange(is_behind, stream.logs.size() > 1 && judge.is_behind(at));
      if (is_behind) {
        if (!was_behind) {
          spells.push_back({{at, at}, std::max(judge.behind_since(), running_since(world, *log, at))});
        }
        Spell& spell = spells.back();
        spell.span.until = at;
        if (event.kind == EventKind::kVerified && is_key(event.frame_kind)) {
          spell.keys_taken.insert(stream.find(event));
        }
      }
      judge.take(at, event);
    }
  }
  std::set<TrueTime> owed;
  for (const Spell& spell : spells) {
    add_owed_keys(stream, spell, clock_error, owed);
  }
  return owed;
}

}  // namespace holdfast::inline lab::check
