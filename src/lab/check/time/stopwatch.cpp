#include "lab/check/time/stopwatch.h"

#include <fmt/core.h>

#include <utility>

#include "lab/check/bounds.h"

namespace holdfast::inline lab::check {
namespace {

// A page turn or a scroll.
constexpr std::uint32_t kLargeFrameBytes = 40'000;
// A block delays the frames of a moment before it too, and its viewer then catches up.
constexpr TimeSpan kNearBlock{-kCatchUp, 1s};

JourneyTally frame_tally(std::string_view name) {
  return {
      name, {"made", "at the relay", "gate open", "first piece sent", "last piece sent", "held", "shown"}, 5};
}

struct Delivery {
  RelayId relay{};
  TrueTime gate_opened = kForever;
  TrueTime first_sent = kForever;
  TrueTime last_sent = kForever;  // before it was held
  TrueTime held = kForever;
  TrueTime shown = kForever;
};

// By frame. Keys have none.
std::vector<Delivery> deliveries_of(const Stream& stream, const Life& life) {
  std::vector<Delivery> deliveries(stream.frames.size());
  for (const Step& step : life.own) {
    if (step.kind == EventKind::kConfirmed && !is_key(step.frame_kind))
      deliveries[step.frame].held = std::min(deliveries[step.frame].held, step.at);
    if (step.kind == EventKind::kDisplayed) deliveries[step.frame].shown = step.at;
  }
  for (const Trace* trace : life.at_relays) {
    std::vector<TrueTime> heard(stream.frames.size(), -kForever);
    for (const Step& step : trace->steps) {
      if (step.kind == EventKind::kHeard) heard[step.frame] = step.at;
      if (step.kind != EventKind::kSent || is_key(step.frame_kind)) continue;
      Delivery& delivery = deliveries[step.frame];
      if (step.at > delivery.held) continue;
      delivery.last_sent = delivery.last_sent == kForever ? step.at : std::max(delivery.last_sent, step.at);
      if (step.at >= delivery.first_sent) continue;
      const FrameIndex reference = stream.frames[step.frame].reference;
      delivery.relay = trace->relay;
      delivery.first_sent = step.at;
      delivery.gate_opened = reference == kNoFrame ? -kForever : heard[reference];
    }
  }
  return deliveries;
}

Duration on_downlink(const Watch& watch, std::uint32_t bytes) {
  return from_seconds(bytes * 8e-6 / std::max(watch.subject.note()->downlink_mbps, 1e-3));
}

Duration round_trip(const Watch& watch, RelayId relay) {
  return watch.evidence.world.round_trip(watch.subject.note(), relay);
}

struct FetchedKey {
  TrueTime begun = kForever;
  TrueTime held = kForever;
  Duration least{};  // on its downlink
};

// The first that was begun from then on, and arrived.
FetchedKey first_key(const Watch& watch, TrueTime from) {
  for (const KeySent& sent : watch.keys_sent) {
    const auto held = watch.keys_confirmed.find(sent.frame);
    if (sent.at < from || held == watch.keys_confirmed.end()) continue;
    const Frame& frame = watch.evidence.stream.frames[sent.frame];
    return {sent.at, held->second, on_downlink(watch, sent.is_join_key ? frame.join_key_bytes : frame.bytes)};
  }
  return {};
}

TrueTime next_membership(const Watch& watch, TrueTime from) {
  TrueTime first = kForever;
  for (const Membership* membership : watch.memberships) {
    if (membership->span.from >= from) first = std::min(first, membership->span.from);
  }
  return first;
}

// The first piece of a frame other than a key that any other relay sent it from then on.
std::pair<const Step*, RelayId> first_from_another(const Watch& watch, RelayId lost, TrueTime from) {
  std::pair<const Step*, RelayId> first{};
  for (const Life& life : watch.subject.lives) {
    for (const Trace* trace : life.at_relays) {
      const auto sent = std::find_if(
          std::ranges::lower_bound(trace->steps, from, {}, &Step::at), trace->steps.end(),
          [](const Step& step) { return step.kind == EventKind::kSent && !is_key(step.frame_kind); });
      if (trace->relay != lost && sent != trace->steps.end() &&
          (first.first == nullptr || sent->at < first.first->at))
        first = {&*sent, trace->relay};
    }
  }
  return first;
}

TrueTime next_confirmation(const Watch& watch, TrueTime from) {
  for (const Life& life : watch.subject.lives) {
    const auto held = std::find_if(std::ranges::lower_bound(life.own, from, {}, &Step::at), life.own.end(),
                                   [](const Step& step) { return step.kind == EventKind::kConfirmed; });
    if (held != life.own.end()) return held->at;
  }
  return kForever;
}

}  // namespace

Stopwatch::Stopwatch()
    : small_frames_(frame_tally("frames under 40 kB")),
      large_frames_(frame_tally("frames from 40 kB")),
      joins_("joins", {"seated", "key begun", "key held", "first picture", "member"}, 3),
      failovers_("failovers",
                 {"another relay sends", "a frame held", "key begun", "key held", "member again"}, 1) {}

void Stopwatch::add(const Watch& watch) {
  for (const Life& life : watch.subject.lives) add_frames(watch, life);
  for (const Wait& wait : watch.waits) {
    if (wait.is_first_picture) add_join(watch, wait);
  }
  for (const FaultNote* fault : watch.evidence.world.all_server_faults) {
    if (fault->kind == FaultKind::kKill && fault->target == FaultTarget::kRelay) add_failover(watch, *fault);
  }
}

void Stopwatch::add_frames(const Watch& watch, const Life& life) {
  const auto opening = std::ranges::find(life.own, EventKind::kDisplayed, &Step::kind);
  if (opening == life.own.end()) return;
  const Stream& stream = watch.evidence.stream;
  const std::vector<Delivery> deliveries = deliveries_of(stream, life);
  for (std::size_t index = 0; index < deliveries.size(); ++index) {
    const Frame& frame = stream.frames[index];
    const Delivery& it = deliveries[index];
    if (it.first_sent == kForever || it.held > watch.until || frame.captured < opening->at + kCatchUp)
      continue;
    // Relays do not record a frame's arrival.
    const TrueTime arrived =
        std::min(frame.made + watch.evidence.world.round_trip(kRoot, it.relay) / 2, it.first_sent);
    const TrueTime could_hold = arrived + round_trip(watch, it.relay) / 2 + on_downlink(watch, frame.bytes);
    const std::array<PhaseEnd, 7> ends{{{frame.made},
                                        {arrived},
                                        {std::max(arrived, it.gate_opened), arrived},
                                        {it.first_sent, arrived},
                                        {it.last_sent, arrived},
                                        {it.held, could_hold},
                                        {it.shown, could_hold}}};
    const bool is_in_a_fault =
        !watch.touching({frame.captured + kNearBlock.from, frame.captured + kNearBlock.until}).empty();
    (frame.bytes < kLargeFrameBytes ? small_frames_ : large_frames_)
        .add(watch.subject.note()->link, frame.captured, ends, is_in_a_fault);
    if (is_in_a_fault) continue;
    RelayFrames& relay = relays_[it.relay];
    ++relay.delivered;
    relay.last_held_us.resize(deliveries.size());
    relay.last_held_us[index] =
        std::max(relay.last_held_us[index],
                 static_cast<std::uint32_t>(std::clamp<Duration>(it.held - frame.captured, 1us, 1h).count()));
  }
}

// At best a handshake takes one round trip, the request another, and the relay has a key.
void Stopwatch::add_join(const Watch& watch, const Wait& wait) {
  const TrueTime asked = wait.span.from;
  const auto seat =
      std::ranges::find_if(watch.seats, [&](const Seat& each) { return each.span.from >= asked; });
  if (seat == watch.seats.end()) return;
  const Duration one_way = round_trip(watch, watch.subject.note()->home) / 2;
  const FetchedKey key = first_key(watch, asked);
  const TrueTime could_hold = asked + 4 * one_way + key.least;
  const std::array<PhaseEnd, 5> ends{{{seat->span.from, asked + 4 * one_way},
                                      {key.begun, asked + 3 * one_way},
                                      {key.held, could_hold},
                                      {wait.span.until, could_hold},
                                      {next_membership(watch, asked), could_hold + one_way}}};
  joins_.add(watch.subject.note()->link, asked, ends, !watch.touching(wait.span).empty());
}

// At best the viewer misses one capture, and asks a spare that sends the next frame and a key at once.
void Stopwatch::add_failover(const Watch& watch, const FaultNote& kill) {
  const std::size_t gap = watch.gap_at(kill.from);
  if (gap == watch.gaps.size() || watch.pictures[gap].at > kill.from ||
      watch.evidence.numbering.id_of(watch.pictures[gap].relay) != RelayId{kill.id})
    return;
  const auto [sent, spare] = first_from_another(watch, RelayId{kill.id}, kill.from);
  if (sent == nullptr) return;
  const Duration one_way = round_trip(watch, spare) / 2;
  const TrueTime could_send = kill.from + watch.evidence.stream.capture_interval + 2 * one_way;
  const TrueTime held = next_confirmation(watch, sent->at);
  const TrueTime member = next_membership(watch, kill.from);
  FetchedKey key = first_key(watch, kill.from);
  if (key.begun > member) key = {};
  const TrueTime could_hold_key = could_send + one_way + key.least;
  const std::array<PhaseEnd, 5> ends{
      {{sent->at, could_send},
       {held, could_send + one_way + on_downlink(watch, watch.evidence.stream.frames[sent->frame].bytes)},
       {key.begun, could_send},
       {key.held, could_hold_key},
       {member, could_hold_key + one_way}}};
  failovers_.add(watch.subject.note()->link, kill.from, ends,
                 watch.own_blocked().inside({kill.from, held}) > Duration{});
}

void Stopwatch::merge(const Stopwatch& other) {
  for (const auto tally :
       {&Stopwatch::small_frames_, &Stopwatch::large_frames_, &Stopwatch::joins_, &Stopwatch::failovers_})
    (this->*tally).merge(other.*tally);
  for (const auto& [id, its] : other.relays_) {
    RelayFrames& own = relays_[id];
    own.delivered += its.delivered;
    own.last_held_us.resize(its.last_held_us.size());
    std::ranges::transform(own.last_held_us, its.last_held_us, own.last_held_us.begin(), std::ranges::max);
  }
}

void Stopwatch::close_lecture() {
  for (auto& [id, relay] : relays_) {
    for (const std::uint32_t held_us : std::exchange(relay.last_held_us, {})) {
      if (held_us != 0) relay.last_held.add(held_us);
    }
  }
}

void Stopwatch::write_to(const World& whole, TimeTable& table) const {
  table.journeys = {small_frames_.figures(), large_frames_.figures(), joins_.figures(), failovers_.figures()};
  Histogram all;
  for (const auto& [id, relay] : relays_) {
    all.merge(relay.last_held);
    table.relays.push_back({fmt::format("relay-{}", raw(id)), relay.last_held.spread_ms(),
                            static_cast<double>(relay.delivered) / to_seconds(length(whole.run)),
                            whole.faults_of(id).size()});
  }
  table.last_viewer_held = all.spread_ms();
  std::ranges::stable_sort(table.relays, std::greater{},
                           [](const RelayTail& relay) { return relay.last_viewer_held.p90; });
}

}  // namespace holdfast::inline lab::check
