#include "service/admin/source_verdict.h"

#include <fmt/format.h>

namespace holdfast::inline service {
namespace {

using enum Level;

bool skips(const LectureSample& sample) {
  return sample.pace && sample.pace->skipped * 2 > sample.pace->frames && !sample.is_feed_full;
}

// A source may come by way of a relay, and then its loss says nothing of the lecturer until that relay is
// well.
std::string where_to_look(const FleetWatch& watch) {
  for (const auto& [id, relay] : watch.hosts().relays()) {
    if (!relay.heartbeat.copies_source) continue;
    if (!relay.is_present()) {
      return fmt::format("Relay {}, which copies it to the encoders, is not heard. Start that relay.",
                         raw(id));
    }
    if (watch.now() - relay.restart.ended_at < kFaultMemory) {
      return fmt::format(
          "Relay {}, which copies it to the encoders, has restarted. The lecturer must call again.", raw(id));
    }
  }
  return "Check the lecturer's machine and its link. It may have to call again.";
}

Finding judge_pictures(const FleetWatch& watch, SourceState source) {
  const LectureSample& latest = watch.latest();
  const auto lost = [&](std::string_view how) {
    return Finding{"source", kBad, fmt::format("{} {}", how, where_to_look(watch))};
  };
  if (latest.is_source_awaited)
    return lost("The lecture has begun, and the source has not reached this leader.");
  if (source == SourceState::kDisconnected) return lost("The source is disconnected.");
  if (latest.is_stalled()) return lost("The source is connected, but no frame has been made for 3 s.");
  if (source == SourceState::kNotStarted)
    return {"source", kWarning, "Waiting for the source's first picture."};
  if (source == SourceState::kEnded) return {"source", kWarning, "The source has ended."};
  if (!latest.pace) return {"source", kGood, "Live."};
  if (skips(latest)) {
    return {
        "source", kWarning,
        fmt::format("The encoder skips {}% of captures. It lacks CPU, its link is too thin, or max_mbps is "
                    "too low for this screen.",
                    100 * latest.pace->skipped / (latest.pace->frames + latest.pace->skipped))};
  }
  double fps = 0;
  for (const LectureSample& sample : watch.timeline().last(kLastingSamples)) fps += sample.output.fps;
  return {"source", kGood, fmt::format("Live, at {:.0f} frames a second.", fps / kLastingSamples)};
}

}  // namespace

bool lacks_sound(SoundState sound) {
  return sound == SoundState::kSilent || sound == SoundState::kAbsent;
}

Finding judge_source(const FleetWatch& watch) {
  const std::optional<SourceState> source = watch.latest().source;
  if (!source) return {"source", kUnknown, "No leader is heard, so nothing is known of it."};
  Finding finding = judge_pictures(watch, *source);
  const bool is_own = watch.encoders().status().leads || !watch.encoders().peer();
  const SoundState sound = is_own ? watch.encoders().sound().state : watch.encoders().peer()->heartbeat.sound;
  if (sound == SoundState::kAbsent) add(finding, kWarning, "It has no sound track.");
  if (sound == SoundState::kSilent) add(finding, kWarning, "Its sound is silent. Is the microphone muted?");
  if (finding.level == kBad) return finding;
  const Timeline<LectureSample>& timeline = watch.timeline();
  const Spell loss = timeline.spell(&LectureSample::is_source_lost, Duration{});
  recall(finding, watch.now(), loss, "It was lost");
  if (Spell stall = timeline.spell(&LectureSample::is_stalled, Duration{});
      stall.past.ended_at > loss.past.ended_at + kLasting) {
    stall.past.length += kLasting - kWatchPeriod;
    recall(finding, watch.now(), stall, "No frame was made");
  }
  recall(finding, watch.now(), timeline.spell(skips, Duration{}), "The encoder skipped many captures", kGood);
  return finding;
}

}  // namespace holdfast::inline service
