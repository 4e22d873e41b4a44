#include "core/viewer/playout/playout.h"

#include <utility>

namespace holdfast::inline core {
namespace {

constexpr Duration kLiveAge = 900ms;  // its clock may be behind by the way from the relay
// A run is dated by its term, and by clock readings that were on their way for a while.
constexpr Duration kAgeError = 500ms;
constexpr Duration kLongestBacklog = 5s;
constexpr std::size_t kMaxQueued = 160;
constexpr Duration kShortestFrameInterval = 16ms;

}  // namespace

Playout::Playout(ViewerId viewer, ViewerHost& host, Recorder& recorder, Duration decode_time)
    : viewer_(viewer),
      host_(host),
      recorder_(recorder),
      decode_time_(decode_time),
      store_(viewer, recorder),
      presenter_(store_) {}

void Playout::on_notice(Instant now, const wire::Notice& notice, Carrier carrier) {
  if (notice.epoch != Epoch{} && (notice.epoch == store_.run().epoch || store_.run() == Run{}))
    presenter_.on_notice(now, notice, carrier);
}

void Playout::on_served(Instant now) {
  presenter_.absence().on_served(now);
  if (is_sound_only_) counts_.live_at = now;
}

void Playout::set_sound_only(bool sound_only) {
  if (std::exchange(is_sound_only_, sound_only) || !sound_only) return;
  withdraw();
  presenter_.on_woken();
}

// The terms of two epochs do not compare. A run's first frame can come long after its term, so only a run
// that began after this one was seen is surely later.
Term Playout::least_term(Instant now, Epoch epoch, SourceTime source_now) const {
  const Run own = store_.run();
  if (own == Run{} || epoch == Epoch{}) return {};
  if (epoch == own.epoch) return own.term;
  const Duration age = now - run_seen_at_;
  return term_at(source_now - std::max(age - kAgeError, Duration{}));
}

bool Playout::accept(Instant now, Frame frame, RelayId from) {
  using enum ReferenceStore::Outcome;
  const FrameHeader header = frame.header();
  const Run before = store_.run();
  const std::size_t bytes = frame.sealed().size();
  store_.set_filling_in(presenter_.is_shifted());
  const ReferenceStore::Outcome outcome = store_.accept(std::move(frame), from);
  if (outcome == kRejected) return false;
  if (store_.run() != before) run_seen_at_ = now;
  ++counts_.verified;
  if (is_key(header.kind)) ++counts_.keys;
  if (outcome != kVerified) presenter_.on_arrival(now, header, bytes);
  return true;
}

SoundBuffer::Point Playout::sound_point(Instant now) const {
  return {presenter_.clock_epoch(), presenter_.source_now(now), presenter_.delay()};
}

void Playout::poll(Instant now) {
  sound_.poll(now, sound_point(now));
  using enum Presenter::Action;
  longest_shift_ = std::max(longest_shift_, shift().value());
  // Past the cap, the decoder has stopped for good.
  if (store_.queue().size() > kMaxQueued + static_cast<std::size_t>(longest_shift_ / kShortestFrameInterval))
    withdraw();
  // One that cannot keep up with the spine would fall ever further behind.
  if (pace_.is_slowest() && !store_.queue().empty() &&
      store_.queue().back().frame.header().captured - store_.queue().front().frame.header().captured >
          kLongestBacklog + shift().value()) {
    withdraw();
  }
  while (picture_deadline(now) <= now) {
    const Presenter::Action action = presenter_.action(now, pace_.is_slowest());
    if (action == kPassOver) {
      store_.pass_over();
    } else if (action == kPassOverToSpine) {
      while (!store_.queue().front().frame.header().on_spine()) store_.pass_over();
    } else if (host_.decoder_ready()) {
      decode_first(now, action == kDisplay);
    } else {
      break;
    }
  }
  pace_.note(now, picture_deadline(now) <= now);
}

Instant Playout::deadline(Instant now) const {
  return std::min(pace_.is_waiting() ? kNever : picture_deadline(now), sound_.deadline());
}

Instant Playout::picture_deadline(Instant now) const {
  if (store_.queue().empty()) return kNever;
  return presenter_.kept_until(now).value_or(presenter_.due_at(now) - decode_time_);
}

void Playout::decode_first(Instant now, bool display) {
  const Instant show_at = std::max(now, presenter_.due_at(now));
  const std::optional<ReferenceStore::Queued> next = store_.take();
  if (!next) {
    ++counts_.broken_chains;
    return;
  }
  const FrameHeader& header = next->frame.header();
  if (display) note_display(show_at, *next);
  pace_.on_decode();
  host_.decode({.codec = header.codec,
                .epoch = header.epoch,
                .frame = header.id,
                .reference = header.reference,
                .kind = header.kind,
                .checksum = next->checksum,
                .payload = next->frame.payload(),
                .display = display,
                .show_at = show_at,
                .delay = presenter_.age(show_at, header)});
}

void Playout::note_display(Instant at, const ReferenceStore::Queued& shown) {
  const FrameHeader& header = shown.frame.header();
  recorder_.record({.kind = EventKind::kDisplayed,
                    .viewer = viewer_,
                    .relay = shown.from,
                    .epoch = header.epoch,
                    .frame = header.id,
                    .checksum = shown.checksum});
  if (const std::optional<Duration> gap = presenter_.on_displayed(at, header)) {
    counts_.longest_gap = std::max(counts_.longest_gap, *gap);
    if (*gap > kFreeze) ++counts_.freezes;
  }
  ++counts_.displayed;
  counts_.delay = presenter_.age(at, header);
  if (counts_.delay < kLiveAge) counts_.live_at = at;
}

void Playout::describe(wire::ViewerReport& report) const {
  report.confirmed = store_.confirmed();
  report.newest_spine = store_.newest_spine();
  report.decoded = store_.decoded();
  report.keys_verified = counts_.keys;
  report.decode_fps = pace_.fps();
  report.sound = sound_.held();
  report.freezes = counts_.freezes;
  report.shift = shift().value();
  report.sound_only = is_sound_only_;
}

}  // namespace holdfast::inline core
