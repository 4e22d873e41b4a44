#include "check/stream.h"

#include <algorithm>
#include <stdexcept>
#include <unordered_map>

#include "check/bounds.h"
#include "records/event_codec.h"

namespace holdfast::check {

class Stream::LogScan {
 public:
  LogScan(Stream& stream, const StoredLog& log, Findings& findings)
      : stream_(stream), log_(log), findings_(findings) {}

  void take(TrueTime at, const Event& event) {
    switch (event.kind) {
      case EventKind::kCaptured:
        captured_[event.frame] = at - Duration{event.count};
        stream_.chain_.push_back({at - Duration{event.count}, event.bytes});
        break;
      case EventKind::kMade:
        take_made(at, event);
        break;
      case EventKind::kCommonDeclared:
        take_declaration(at, event);
        break;
      case EventKind::kCited:
        if (declaring_) {
          stream_.declarations.back().cited.push_back({event.session, event.report});
        }
        break;
      case EventKind::kSessionEnded:
        stream_.session_ends.push_back({event.session, at});
        break;
      case EventKind::kReportHeard:
        stream_.reports_heard.push_back(at);
        break;
      default:
        break;
    }
  }

 private:
  void take_made(TrueTime at, const Event& event) {
    const bool starts_run = stream_.runs_.empty() || stream_.runs_.back().epoch != event.epoch;
    const auto index = static_cast<FrameIndex>(stream_.frames.size());
    if (event.frame_kind == FrameKind::kJoinKey) {
      take_join_key(at, event);
      return;
    }
    if (starts_run) {
      stream_.runs_.push_back({event.epoch, index, index});
      slots_.fill(FrameId{});
    } else if (event.frame <= stream_.frames.back().id) {
      findings_.add(Check::kChecksums, at, "the encoder made frame {} twice, or out of order", event.frame);
      return;
    }
    const auto captured = captured_.find(event.frame);
    if (captured == captured_.end()) {
      throw std::runtime_error(fmt::format("{}: frame {} has no capture", log_.name, event.frame));
    }
    stream_.frames.push_back(
        {.id = event.frame,
         .kind = event.frame_kind,
         .reference_id = event.reference,
         .reference = is_key(event.frame_kind) ? kNoFrame : stream_.find(event.epoch, event.reference),
         .checksum = event.checksum,
         .captured = captured->second,
         .made = at,
         .bytes = event.bytes,
         .starts_run = starts_run});
    ++stream_.runs_.back().end;
    if (event.frame_kind == FrameKind::kSharedKey) {
      stream_.keys.push_back({.made = at, .frame = index, .starts_run = starts_run, .log = &log_});
      slots_.fill(event.frame);
    } else {
      judge_prediction(at, event, stream_.frames.back().reference);
    }
    if (event.frame_kind != FrameKind::kInner) {
      newest_spine_ = event.frame;
    }
  }

  void take_join_key(TrueTime at, const Event& event) {
    const FrameIndex index = stream_.find(event.epoch, event.frame);
    stream_.keys.push_back({.made = at, .frame = index, .is_join_key = true, .log = &log_});
    if (index == kNoFrame || stream_.frames[index].checksum != event.checksum) {
      findings_.add(Check::kChecksums, at, "the join key of frame {} does not hold that frame's picture",
                    event.frame);
      return;
    }
    stream_.frames[index].join_key_bytes = std::max(event.bytes, 1U);
  }

  void judge_prediction(TrueTime at, const Event& event, FrameIndex reference) {
    if (event.read_slot >= slots_.size() || slots_.at(event.read_slot) != event.reference ||
        reference == kNoFrame) {
      findings_.add(Check::kChecksums, at, "frame {} reads slot {}, which does not hold its reference {}",
                    event.frame, event.read_slot, event.reference);
    }
    if (event.count > kMaxReferences ||
        (event.refresh_slot != kNoSlot && event.refresh_slot >= slots_.size())) {
      findings_.add(Check::kCommon, at, "at frame {} the encoder kept more than {} references", event.frame,
                    kMaxReferences);
    } else if (event.refresh_slot != kNoSlot) {
      slots_.at(event.refresh_slot) = event.frame;
    }
    // A spine frame that skips its forerunner is an anchor, whatever its label.
    const bool is_anchor = event.frame_kind == FrameKind::kAnchor ||
                           (event.frame_kind == FrameKind::kSpine && event.reference != newest_spine_);
    if (is_anchor && (reference == kNoFrame || !stream_.frames[reference].was_common)) {
      findings_.add(Check::kCommon, at, "anchor {} predicts from frame {}, which was never declared common",
                    event.frame, event.reference);
    }
  }

  void take_declaration(TrueTime at, const Event& event) {
    const FrameIndex index = stream_.find(event.epoch, event.frame);
    declaring_ = index != kNoFrame;
    if (!declaring_) {
      findings_.add(Check::kCommon, at, "frame {} was declared common, but never made", event.frame);
      return;
    }
    stream_.frames[index].was_common = true;
    stream_.declarations.push_back({.at = at, .frame = index});
  }

  Stream& stream_;
  const StoredLog& log_;
  Findings& findings_;
  std::unordered_map<FrameId, TrueTime> captured_;
  std::array<FrameId, kMaxReferences> slots_{};
  FrameId newest_spine_{};
  bool declaring_ = false;
};

Stream::Stream(const Records& records, Findings& findings) {
  std::vector<std::pair<TrueTime, const StoredLog*>> logs;
  for (const StoredLog& log : records.logs) {
    if (StampedEvent first; log.owner.role == NodeRole::kEncoder && EventReader(log).next(first)) {
      logs.emplace_back(first.at, &log);
    }
  }
  if (logs.empty()) {
    throw std::runtime_error("the encoder's records are missing or empty");
  }
  std::ranges::sort(logs);
  for (const auto& [began, log] : logs) {
    LogScan scan(*this, *log, findings);
    EventReader reader(*log);
    for (StampedEvent stamped; reader.next(stamped); ++events) {
      scan.take(stamped.at, stamped.event);
      last_event = std::max(last_event, stamped.at);
    }
  }
  std::ranges::stable_sort(keys, {}, &Key::made);
  std::ranges::stable_sort(declarations, {}, &Declaration::at);
  std::ranges::sort(reports_heard);
  std::ranges::stable_sort(chain_, {}, &ChainCost::captured);
  for (std::size_t index = 1; index < chain_.size(); ++index) {
    chain_[index].bytes_so_far += chain_[index - 1].bytes_so_far;
  }
}

FrameIndex Stream::find(Epoch epoch, FrameId id) const {
  const auto run = std::ranges::find(runs_, epoch, &Run::epoch);
  if (run == runs_.end() || run->first == run->end || id < frames[run->first].id) {
    return kNoFrame;
  }
  // Only skipped captures put a frame before the place that its id gives, so the search starts there.
  const std::uint64_t place =
      std::min<std::uint64_t>(raw(id) - raw(frames[run->first].id), run->end - run->first - 1);
  auto found = frames.begin() + run->first + static_cast<std::ptrdiff_t>(place);
  if (found->id > id) {
    found = std::ranges::lower_bound(frames.begin() + run->first, found, id, {}, &Frame::id);
  }
  return found->id == id ? static_cast<FrameIndex>(found - frames.begin()) : kNoFrame;
}

std::uint64_t Stream::chain_bytes(TimeSpan span) const {
  const auto before = [&](TrueTime at) {
    const auto next = std::ranges::lower_bound(chain_, at, {}, &ChainCost::captured);
    return next == chain_.begin() ? 0 : std::prev(next)->bytes_so_far;
  };
  return span.from < span.until ? before(span.until) - before(span.from) : 0;
}

}  // namespace holdfast::check
