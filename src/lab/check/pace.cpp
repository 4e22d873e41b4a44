#include "lab/check/pace.h"

#include "lab/check/bounds.h"

namespace holdfast::inline lab::check {
namespace {

Rule rule_in(Check check, Rule rule) {
  return check == Check::kMasked ? Rule::kMaskedPace : rule;
}

bool is_live(const Watch& watch, const Picture& picture) {
  return picture.at - picture.captured <= kLive + watch.evidence.clock_error;
}

// The first picture of each life, and the one that follows each block, as indexes.
std::vector<std::size_t> fresh_starts(const Watch& watch) {
  const std::vector<Picture>& pictures = watch.pictures;
  std::vector<std::size_t> starts;
  const auto add_first = [&](TrueTime from) {
    const auto picture = std::ranges::lower_bound(pictures, from, {}, &Picture::at);
    if (picture != pictures.end()) {
      starts.push_back(picture - pictures.begin());
    }
  };
  for (const Wait& wait : watch.waits) {
    if (wait.got_picture) {
      add_first(wait.span.until);
    }
  }
  for (const Block& block : watch.blocks) {
    add_first(block.span.until);
  }
  std::ranges::sort(starts);
  starts.erase(std::unique(starts.begin(), starts.end()), starts.end());
  return starts;
}

// Catching up lasts until the viewer is live and stays so for the rest of the 4 s. A severe block cuts it
// short.
TimeSpan catch_up(const Watch& watch, std::size_t start, Pace& pace) {
  const TrueTime from = watch.pictures[start].at;
  TrueTime first_live = kForever;
  TimeSpan behind{from, from};
  TrueTime reached = from;
  for (std::size_t index = start; index < watch.pictures.size(); ++index) {
    const Picture& picture = watch.pictures[index];
    const bool in_time = watch.blocked.outside({from, picture.at}) <= kCatchUp;
    if (is_live(watch, picture)) {
      first_live = std::min(first_live, picture.at);
    } else if (in_time) {
      behind.until = watch.gaps[index].span.until;
    }
    // With a clock error, the block that it is catching up from can touch the next gap too.
    const bool is_cut_short = watch.gaps[index].is_return() && watch.gaps[index].returns_from >= from;
    if (is_cut_short || (!in_time && first_live != kForever)) {
      break;
    }
    reached = watch.gaps[index].span.until;
  }
  const Duration took = watch.blocked.outside({from, std::min(first_live, reached)});
  if (first_live != kForever || took > kCatchUp) {
    pace.catch_ups.push_back({from, took, watch.pictures[start].opens_life});
  }
  return behind;
}

// Of the encoder that made the frame or its reference, and between the two.
bool spans_encoder_block(const Evidence& evidence, const Frame& frame) {
  const Frame& reference = evidence.stream.frames[frame.reference];
  return std::ranges::any_of(std::array{frame.run, reference.run}, [&](std::uint32_t run) {
    return std::ranges::any_of(
        evidence.world.faults_of(encoder_id(evidence.stream.runs[run].log->owner.encoder)),
        [&](const FaultNote* fault) { return meets(span_of(*fault), {reference.captured, frame.made}); });
  });
}

void judge_distance(const Watch& watch, const Trace& trace, Check check, Findings& findings) {
  const std::vector<Frame>& frames = watch.evidence.stream.frames;
  for (const Step& step : trace.steps) {
    if (step.kind != EventKind::kSent || is_key(step.frame_kind) || step.at > watch.until) {
      continue;
    }
    const Frame& frame = frames[step.frame];
    const std::int64_t distance = frame.reference == kNoFrame ? 0 : watch.evidence.stream.reach(frame);
    if (distance >= kTooFarBack && watch.touching({step.at - kSettled, step.at + 1us}).empty() &&
        !spans_encoder_block(watch.evidence, frame)) {
      findings.add(rule_in(check, Rule::kDistance), step.at,
                   "relay {} sent {} frame {}, which predicts from {} captures back", raw(trace.relay),
                   watch.subject.name, frame.id, distance);
    }
  }
}

}  // namespace

std::optional<double> Pace::fps() const {
  return time < kShortestRatedWatch ? std::nullopt
                                    : std::optional(static_cast<double>(frames) / to_seconds(time));
}

Pace measure_pace(const Watch& watch) {
  Pace pace;
  std::vector<TimeSpan> left_out = watch.blocked.spans();
  for (const std::size_t start : fresh_starts(watch)) {
    left_out.push_back(catch_up(watch, start, pace));
  }
  for (const Gap& gap : watch.gaps) {
    if (gap.is_return()) {
      left_out.push_back({gap.span.from + 1us, gap.span.until});
    }
  }
  const SpanSet unjudged(std::move(left_out));

  for (std::size_t index = 0; index < watch.pictures.size(); ++index) {
    const Picture& picture = watch.pictures[index];
    pace.time += unjudged.outside(watch.gaps[index].span);
    if (!unjudged.contains(picture.at) && !watch.gaps[index].is_return()) {
      ++pace.frames;
      if (!is_live(watch, picture) && pace.late_frames++ == 0) {
        pace.first_late = picture.at;
      }
    }
  }
  return pace;
}

void judge_pace(const Watch& watch, const Pace& pace, Check check, Findings& findings) {
  const Subject& subject = watch.subject;
  findings.looked_at(check, watch.pictures.size());
  for (const Pace::CatchUp& catching : pace.catch_ups) {
    if (catching.took > kCatchUp) {
      findings.add(rule_in(check, Rule::kCatchUp), catching.from,
                   "{} was over 1,000 ms behind for {} ms after {}", subject.name, whole_ms(catching.took),
                   catching.is_first ? "its first picture" : "a block");
    }
  }
  const double least = subject.note()->witness ? kMinWitnessFps : kMinFps;
  if (const std::optional<double> fps = pace.fps(); fps && *fps < least) {
    findings.add(rule_in(check, Rule::kFrameRate), watch.pictures.front().at,
                 "{} showed {:.2f} frames a second over {:.1f} s, not {}", subject.name, *fps,
                 to_seconds(pace.time), least);
  }
  if (pace.late_frames * 100 > pace.frames) {
    findings.add(rule_in(check, Rule::kDelay), pace.first_late,
                 "{} showed {} of {} frames over 1,000 ms after their capture", subject.name,
                 pace.late_frames, pace.frames);
  }
  for (const Life& life : subject.lives) {
    for (const Trace* trace : life.at_relays) {
      judge_distance(watch, *trace, check, findings);
    }
  }
}

}  // namespace holdfast::inline lab::check
