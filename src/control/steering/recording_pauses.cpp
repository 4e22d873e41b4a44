#include "control/steering/recording_pauses.h"

namespace holdfast::inline control {
namespace {

// A long weekend.
constexpr std::chrono::days kPausesListedFor{4};
constexpr std::size_t kMostPauses = 500;

std::uint32_t input_delay_ms(const HeardHosts& hosts, LectureId lecture) {
  std::uint32_t at_ingest = 0;
  std::uint32_t at_encoder = 0;
  for (const auto& [id, host] : hosts) {
    if (host.report.latencies_ms.contains(lecture))
      at_ingest = std::max(at_ingest, host.report.latencies_ms.at(lecture));
    for (const EncoderReport& encoder : host.report.encoders) {
      if (encoder.lecture == lecture) at_encoder = std::max(at_encoder, encoder.input_delay_ms);
    }
  }
  return at_ingest + at_encoder;
}

// It is noted beforehand, since whoever ends the pause may hear no hosts, and coarsely, since each change is
// a bulletin.
void note_delay(RecordingPause& pause, std::uint32_t measured_ms) {
  constexpr std::uint32_t kStepMs = 1000;
  if (measured_ms > std::max(pause.input_delay_ms, kStepMs) ||
      (measured_ms > 0 && measured_ms + (3 * kStepMs) < pause.input_delay_ms))
    pause.input_delay_ms = (measured_ms + kStepMs - 1) / kStepMs * kStepMs;
}

// A stall across a pause's end shows as a delay only once it is over. Recorders never move an end, so the
// rest is a pause of its own, with no length but its delay.
void note_sequel(sys_seconds now, std::uint64_t revision, std::vector<RecordingPause>& pauses,
                 std::uint32_t measured_ms) {
  constexpr Duration kReportedWithin = 3s;
  // Recorders erase what is in it, so a wild report must not reach far.
  constexpr std::uint32_t kLongestMs = 30'000;
  measured_ms = std::min(measured_ms, kLongestMs);
  const RecordingPause ended = pauses.back();
  if (now - measured_ms * 1ms >= ended.until + kReportedWithin) return;
  RecordingPause sequel{.revision = revision,
                        .from = ended.until,
                        .until = ended.until,
                        .input_delay_ms = ended.input_delay_ms};
  note_delay(sequel, measured_ms);
  if (sequel.input_delay_ms > ended.input_delay_ms) pauses.push_back(sequel);
}

}  // namespace

void note_pauses(sys_seconds now, const Bulletin& last, Bulletin& next, const HeardHosts& hosts) {
  for (const auto& [id, lecture] : next.lectures) {
    const bool is_on = lecture.booking.record;
    const bool was_open = last.lectures.contains(id);
    const bool was_unlisted = was_open && !last.lectures.at(id).booking.record && !next.pauses.contains(id);
    if (is_on && !was_unlisted && !next.pauses.contains(id)) continue;
    std::vector<RecordingPause>& pauses = next.pauses[id];
    const auto is_open = [](const RecordingPause& pause) { return pause.until == sys_seconds{}; };
    // Recorders erase what is in a pause, so one whose beginning is not known begins now.
    if (was_unlisted || (!is_on && std::ranges::none_of(pauses, is_open)))
      pauses.push_back({last.revision + 1, was_open ? now : sys_seconds{}, {}, was_unlisted});
    for (RecordingPause& pause : pauses) {
      if (!is_open(pause)) continue;
      note_delay(pause, input_delay_ms(hosts, id));
      if (is_on) pause.until = now + 1s;
    }
    if (is_on && !pauses.empty()) note_sequel(now, last.revision + 1, pauses, input_delay_ms(hosts, id));
    if (pauses.size() > kMostPauses) pauses.erase(pauses.begin());
  }
  std::erase_if(next.pauses, [&](const auto& each) {
    const auto& [id, pauses] = each;
    // No recorder was at work when a pause began that the lecture opened with.
    return !next.lectures.contains(id) && (pauses.empty() || pauses.back().from + kPausesListedFor < now);
  });
}

}  // namespace holdfast::inline control
