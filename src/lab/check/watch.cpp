#include "lab/check/watch.h"

#include <functional>
#include <set>
#include <span>
#include <utility>

#include "lab/check/bounds.h"
#include "service/records/note_json.h"

namespace holdfast::inline lab::check {
namespace {

// No system can show anything to such a viewer, so it counts as having left.
bool ends_watch(const FaultNote& fault) {
  return fault.until == kForever && (fault.kind == FaultKind::kOutage || fault.kind == FaultKind::kStall ||
                                     fault.kind == FaultKind::kHide || fault.kind == FaultKind::kSleep);
}

// What was captured before a lecture's end is owed, at the delay of the viewer's last picture.
TrueTime last_owed_at(const Evidence& evidence, const Subject& subject) {
  const TrueTime end = evidence.world.lecture_end();
  if (end == kForever || subject.lives.empty()) return end;
  TrueTime owed_at = end;
  TrueTime newest = -kForever;
  for (const Step& step : subject.lives.back().own) {
    if (step.kind != EventKind::kDisplayed) continue;
    const TrueTime captured = evidence.stream.frames[step.frame].captured;
    if (captured <= newest || captured >= end) continue;
    newest = captured;
    owed_at = std::max(end, step.at + (end - captured));
  }
  return owed_at;
}

TrueTime end_of_watch(const Evidence& evidence, const Subject& subject) {
  const World& world = evidence.world;
  if (subject.described == nullptr) {
    const std::vector<Step>& own = subject.lives.front().own;
    return own.empty() ? world.run.until : std::min(world.run.until, own.back().at);
  }
  return std::min(end_of_stay(world, *subject.described), last_owed_at(evidence, subject));
}

SpanSet with_old_leader(const Fleet& fleet, const std::vector<Seat>& carriers) {
  std::vector<TimeSpan> spans;
  for (const Seat& carrier : carriers) {
    for (const TimeSpan& span : fleet.with_old_leader(carrier.relay).spans()) {
      if (meets(span, carrier.span)) {
        spans.push_back(clip(span, carrier.span));
      }
    }
  }
  return SpanSet(std::move(spans));
}

// A relay does not record saying that no key can be made. It says so only on a seat, which then ends.
bool has_grounds(const Life& life, const Step& refusal, Duration clock_error) {
  const TimeSpan lately{refusal.at - kGroundsLast - clock_error, refusal.at + clock_error};
  if (const auto sent = life.sent_away.lower_bound(lately.from);
      sent != life.sent_away.end() && *sent <= lately.until) {
    return true;
  }
  const auto changes_seat = [&](const Step& step) {
    return (step.kind == EventKind::kAdmitted || step.kind == EventKind::kReleased) &&
           meets({step.at, step.at}, lately);
  };
  return refusal.reason == RefusalReason::kNoKey &&
         std::ranges::any_of(life.at_relays, [&](const Trace* trace) {
           return std::ranges::any_of(trace->steps, changes_seat);
         });
}

bool is_seated(std::span<const Seat> seats, TrueTime at) {
  return std::ranges::any_of(seats, [&](const Seat& seat) { return seat.span.until > at; });
}

TrueTime first_within(const std::vector<TrueTime>& times, TimeSpan span) {
  const auto first = std::ranges::lower_bound(times, span.from);
  return first != times.end() && *first <= span.until ? *first : kForever;
}

}  // namespace

TrueTime end_of_stay(const World& world, const DescribedViewer& viewer) {
  TrueTime until = std::min(world.run.until, viewer.note->leaves);
  for (const FaultNote* fault : viewer.faults) {
    until = ends_watch(*fault) ? std::min(until, fault->from) : until;
  }
  return until;
}

Watch::Watch(const Evidence& known, const Subject& viewer)
    : evidence(known), subject(viewer), until(end_of_watch(known, viewer)) {
  for (std::size_t index = 0; index < subject.lives.size(); ++index) {
    const Life& life = subject.lives[index];
    if (subject.keeps_records()) {
      read_own_steps(
          life, index + 1 < subject.lives.size() ? std::min(until, subject.lives[index + 1].born) : until);
    }
    read_relay_steps(life);
  }
  if (subject.lives.empty() && subject.note()->joins < until) {
    waits.push_back({.span = {subject.note()->joins, until}});
  }
  std::ranges::stable_sort(keys_sent, {}, &KeySent::at);
  std::vector<TimeSpan> stays(memberships.size());
  std::ranges::transform(memberships, stays.begin(), &Membership::span);
  member = SpanSet(std::move(stays));
  find_blocks();
  index_blocks();
  find_gaps();
}

Watch Watch::with_own_blocks_only() const {
  Watch own = *this;
  std::erase_if(own.blocks, std::not_fn(is_own));
  own.index_blocks();
  own.find_gaps();
  return own;
}

SpanSet Watch::own_blocked() const {
  std::vector<TimeSpan> spans;
  for (const Block& block : blocks) {
    if (is_own(block)) {
      spans.push_back({block.span.from, std::max(block.span.until, block.span.from + 1us)});
    }
  }
  return SpanSet(std::move(spans));
}

std::size_t Watch::gap_at(TrueTime at) const {
  return std::ranges::upper_bound(gaps, at, {}, [](const Gap& gap) { return gap.span.until; }) - gaps.begin();
}

void Watch::read_own_steps(const Life& life, TrueTime life_ends) {
  if (life.born > life_ends) {
    return;
  }
  const std::size_t first_picture = pictures.size();
  const std::size_t first_seat = seats.size();
  TrueTime asked = life.born;
  TrueTime joined{};
  for (const Step& step : life.own) {
    if (step.at > life_ends) {
      break;
    }
    const bool opens_life = pictures.size() == first_picture;
    if (step.kind == EventKind::kDisplayed &&
        (opens_life || evidence.stream.is_captured_later(step.frame, pictures.back().frame))) {
      if (asked != kForever) {
        joined = asked;
        waits.push_back({{std::exchange(asked, kForever), step.at}, true, opens_life});
      }
      pictures.push_back(
          {step.at, evidence.stream.frames[step.frame].captured, joined, step.frame, step.relay, opens_life});
    } else if (step.kind == EventKind::kRefused) {
      told_no.push_back(step.at);
      if (is_seated(std::span(seats).subspan(first_seat), step.at) ||
          !has_grounds(life, step, evidence.clock_error)) {
        continue;
      }
      refusals.push_back(step.at);
      if (asked != kForever) {
        waits.push_back({.span = {std::exchange(asked, kForever), step.at}});
      }
    } else if (step.kind == EventKind::kAsked && !refusals.empty() &&
               (opens_life || refusals.back() >= pictures.back().at)) {
      asked = std::min(asked, step.at);
    } else if (step.kind == EventKind::kConfirmed && is_key(step.frame_kind)) {
      keys_confirmed.emplace(step.frame, step.at);
    } else if (step.kind == EventKind::kWelcomed) {
      seats.push_back({evidence.numbering.id_of(step.relay), {step.at, life_ends}, life.id});
    } else if (step.kind == EventKind::kParted) {
      for (Seat& seat : std::span(seats).subspan(first_seat)) {
        if (seat.relay == evidence.numbering.id_of(step.relay)) {
          seat.span.until = std::min(seat.span.until, step.at);
        }
      }
    }
  }
  if (asked != kForever) {
    waits.push_back({.span = {asked, life_ends}});
  }
}

void Watch::read_relay_steps(const Life& life) {
  std::map<std::pair<FrameIndex, bool>, KeySent> first_bursts;
  for (const Trace* trace : life.at_relays) {
    for (const Membership& membership : trace->memberships) {
      memberships.push_back(&membership);
    }
    for (const Step& step : trace->steps) {
      if (step.kind == EventKind::kSent && is_key(step.frame_kind)) {
        const KeySent sent{step.at, step.frame, trace->relay, step.frame_kind == FrameKind::kJoinKey};
        KeySent& first = first_bursts.try_emplace({sent.frame, sent.is_join_key}, sent).first->second;
        first = sent.at < first.at ? sent : first;
      }
    }
  }
  for (const auto& [key, sent] : first_bursts) {
    keys_sent.push_back(sent);
  }
}

// Another relay joins in carrying the stream with the first piece that it sends after that picture's capture.
// A second seat alone carries nothing.
void Watch::add_feeders(const Picture& opening, TimeSpan gap, std::vector<Seat>& found) const {
  for (const Life& life : subject.lives) {
    for (const Trace* trace : life.at_relays) {
      auto step = std::ranges::lower_bound(trace->steps, opening.captured, {}, &Step::at);
      while (step != trace->steps.end() && step->at < gap.until && step->kind != EventKind::kSent) {
        ++step;
      }
      if (step == trace->steps.end() || step->at >= gap.until) {
        continue;
      }
      const TimeSpan fed = clip({step->at, kForever}, gap);
      for (const Seat& seat : seats) {
        if (seat.life == life.id && seat.relay == trace->relay && meets(seat.span, fed)) {
          found.push_back({seat.relay, clip(seat.span, fed)});
        }
      }
    }
  }
}

// Once the viewer has left the relay that gave it its last picture, the stream can only come through a seat.
void Watch::add_only_seats(const Picture& opening, TimeSpan gap, std::vector<Seat>& found) const {
  std::vector<TimeSpan> stays;
  for (const Seat& seat : seats) {
    if (seat.relay == evidence.numbering.id_of(opening.relay)) {
      stays.push_back(seat.span);
    }
  }
  for (const TimeSpan& away : SpanSet(std::move(stays)).holes(gap)) {
    for (const Seat& seat : seats) {
      if (meets(seat.span, away)) {
        found.push_back({seat.relay, clip(seat.span, away)});
      }
    }
  }
}

std::vector<Block> Watch::blocks_via(RelayId relay) const {
  std::vector<Block> found = evidence.fleet.blocks_of(relay);
  std::ranges::copy(partitions_from(relay), std::back_inserter(found));
  return found;
}

std::vector<Block> Watch::partitions_from(RelayId relay) const {
  std::vector<Block> found;
  for (const FaultNote* fault : evidence.world.faults_of(relay)) {
    if (parts_from(*fault, subject.note())) {
      found.push_back({span_of(*fault), fault});
    }
  }
  return found;
}

// While it is blocked, and after the viewer has left it, which it may not have heard.
SpanSet Watch::unable_to_feed(RelayId relay) const {
  std::vector<TimeSpan> spans = spans_of(blocks_via(relay)).spans();
  TrueTime left = kForever;
  for (const Seat& seat : seats) {
    if (seat.relay == relay) {
      spans.push_back({std::exchange(left, seat.span.until), seat.span.from});
    }
  }
  spans.push_back({left, kForever});
  return SpanSet(std::move(spans));
}

// A relay feeds a viewer between two sends that come close together. `unable` keeps what unable_to_feed()
// said.
SpanSet Watch::fed_by_others(RelayId relay, TimeSpan span, std::map<RelayId, SpanSet>& unable) const {
  std::vector<TimeSpan> fed;
  for (const Life& life : subject.lives) {
    for (const Trace* trace : life.at_relays) {
      if (trace->relay == relay) {
        continue;
      }
      if (!unable.contains(trace->relay)) {
        unable[trace->relay] = unable_to_feed(trace->relay);
      }
      const SpanSet& cut = unable[trace->relay];
      TrueTime last = -kForever;
      for (auto step = std::ranges::lower_bound(trace->steps, span.from - kFeedingPause, {}, &Step::at);
           step != trace->steps.end() && step->at < span.until + kFeedingPause; ++step) {
        if (step->kind == EventKind::kSent && step->at - last <= kFeedingPause) {
          std::ranges::copy(cut.holes({last, step->at}), std::back_inserter(fed));
        }
        last = step->kind == EventKind::kSent ? step->at : last;
      }
    }
  }
  return SpanSet(std::move(fed));
}

TrueTime Watch::first_answer(TrueTime asked) const {
  const auto seat = std::ranges::find_if(seats, [&](const Seat& taken) { return taken.span.from >= asked; });
  TrueTime answered = seat == seats.end() ? kForever : seat->span.from;
  for (const Life& life : subject.lives) {
    if (const auto sent = life.sent_away.lower_bound(asked); sent != life.sent_away.end()) {
      answered = std::min(answered, *sent + evidence.clock_error);
    }
  }
  return answered;
}

// A relay carries the stream from a picture that it delivered until the next one, or a refusal. A joiner's
// stream is carried by its home relay until any relay answers, and then by the relay that seats it.
std::vector<Seat> Watch::carriers() const {
  std::vector<Seat> found;
  for (std::size_t index = 0; index < pictures.size(); ++index) {
    const TimeSpan carried = up_to_refusal(gap_after(index));
    if (index > 0 && pictures[index].relay == pictures[index - 1].relay &&
        found.back().span.until == carried.from) {
      found.back().span.until = carried.until;
    } else {
      found.push_back({evidence.numbering.id_of(pictures[index].relay), carried});
    }
  }
  for (std::size_t index = 0; index < pictures.size(); ++index) {
    if (length(gap_after(index)) > kNoticeableGap) {
      add_feeders(pictures[index], gap_after(index), found);
      add_only_seats(pictures[index], up_to_refusal(gap_after(index)), found);
    }
  }
  for (const Wait& wait : waits) {
    if (subject.described != nullptr) {
      found.push_back({subject.note()->home, clip(wait.span, {-kForever, first_answer(wait.span.from)})});
    }
    for (const Seat& seat : seats) {
      if (meets(seat.span, wait.span)) {
        found.push_back({seat.relay, clip(seat.span, wait.span)});
      }
    }
  }
  return found;
}

TimeSpan Watch::gap_after(std::size_t picture) const {
  return {pictures[picture].at, picture + 1 < pictures.size() ? pictures[picture + 1].at : until};
}

void Watch::find_blocks() {
  const auto add = [&](const Block& block, TimeSpan during) {
    if (meets(block.span, during)) {
      blocks.push_back({clip(block.span, during), block.fault});
    }
  };
  const TimeSpan always{-kForever, until};
  for (const FaultNote* fault : subject.described == nullptr ? Faults{} : subject.described->faults) {
    if (check::blocks(*fault)) {
      add({span_of(*fault), fault}, always);
    }
  }
  const std::vector<Seat> carried = carriers();
  const SpanSet apart = with_old_leader(evidence.fleet, carried);
  for (const Block& block : evidence.fleet.source_blocks()) {
    if (meets(block.span, always)) {
      add_outside(apart, {clip(block.span, always), block.fault}, blocks);
    }
  }
  std::map<RelayId, SpanSet> unable;
  std::map<RelayId, std::vector<Block>> via;
  for (const Seat& carrier : carried) {
    if (!via.contains(carrier.relay)) {
      via[carrier.relay] = blocks_via(carrier.relay);
    }
    for (const Block& block : via[carrier.relay]) {
      if (meets(block.span, carrier.span)) {
        const TimeSpan span = clip(block.span, carrier.span);
        add_outside(fed_by_others(carrier.relay, span, unable), {span, block.fault}, blocks);
      }
    }
  }
}

bool Watch::is_severe(const FaultNote& fault) const {
  return blocked_by_.at(&fault).inside({-kForever, kForever}) > kShortBlock ||
         fault.kind == FaultKind::kKill || fault.kind == FaultKind::kReload ||
         fault.kind == FaultKind::kRebind || fault.kind == FaultKind::kSleep ||
         fault.kind == FaultKind::kDecoderReset;
}

void Watch::index_blocks() {
  latest_ends_.clear();
  std::ranges::stable_sort(blocks, {}, [](const Block& block) { return block.span.from; });
  std::vector<TimeSpan> all;
  std::vector<TimeSpan> ending;
  std::map<const FaultNote*, std::vector<TimeSpan>> by_fault;
  for (const Block& block : blocks) {
    // One that a refusal or the viewer's leaving cut short would have lasted as long as its fault.
    const bool is_cut_short =
        block.span.until == until || std::ranges::binary_search(refusals, block.span.until);
    by_fault[block.fault].push_back({block.span.from, is_cut_short ? block.fault->until : block.span.until});
    all.push_back(block.span);
    latest_ends_.push_back(
        std::max(block.span.until, latest_ends_.empty() ? -kForever : latest_ends_.back()));
    if (block.fault->until != kForever) {
      ending.push_back(block.span);
    }
  }
  for (auto& [fault, spans] : by_fault) {
    blocked_by_[fault] = SpanSet(std::move(spans));
  }
  blocked = SpanSet(std::move(all));
  blocked_for_a_while = SpanSet(std::move(ending));
}

std::vector<const Block*> Watch::touching(TimeSpan span) const {
  std::vector<const Block*> found;
  const TimeSpan widened{span.from - evidence.clock_error, span.until + evidence.clock_error};
  const auto long_over = std::ranges::lower_bound(latest_ends_, widened.from) - latest_ends_.begin();
  for (const Block& block : std::span(blocks).subspan(long_over)) {
    if (block.span.from >= widened.until) {
      break;
    }
    if (meets(block.span, widened)) {
      found.push_back(&block);
    }
  }
  return found;
}

TrueTime Watch::return_start(const std::vector<const Block*>& touched, TimeSpan span,
                             const Picture* opening) const {
  TrueTime start = -kForever;
  std::set<const FaultNote*> endless;  // each starts once, however often the viewer comes back to it
  for (const Block* block : touched) {
    if (!is_severe(*block->fault)) {
      continue;
    }
    if (block->fault->until != kForever) {
      start = std::max(start, block->span.until);
    } else if (endless.insert(block->fault).second) {
      // A picture that was already on its way does not put that start off.
      const bool is_stale = opening != nullptr &&
                            opening->captured < block->span.from - evidence.clock_error &&
                            opening->at < block->span.from + kLive;
      start = std::max(start, is_stale ? block->span.from : std::max(block->span.from, span.from));
    }
  }
  if (start != -kForever) {
    return start;
  }
  std::vector<TimeSpan> whole;
  for (const Block* block : touched) {
    std::ranges::copy(blocked_by_.at(block->fault).spans(), std::back_inserter(whole));
    if (SpanSet(whole).inside({-kForever, kForever}) > kShortBlock) {
      return block->span.until;
    }
  }
  return kForever;
}

void Watch::find_gaps() {
  gaps.clear();
  gaps.reserve(pictures.size());
  for (std::size_t index = 0; index < pictures.size(); ++index) {
    const Picture& picture = pictures[index];
    const TimeSpan span = gap_after(index);
    // A refusal ends the wait, so what blocks a later request cannot excuse it.
    const std::vector<const Block*> touched = touching(up_to_refusal(span));
    // Nothing was owed before it asked.
    const TrueTime returns_from = std::max(return_start(touched, span, &picture), picture.asked);
    const bool is_raw = std::ranges::none_of(first_refusal(span) == kForever ? touched : touching(span),
                                             [](const Block* block) { return is_own(*block); });
    gaps.push_back({span, blocked.outside(span), returns_from, !touched.empty(), is_raw});
  }
}

Duration Watch::join_bound(TimeSpan span) const {
  const ViewerNote& note = *subject.note();
  const auto key = std::ranges::lower_bound(keys_sent, span.from - evidence.clock_error, {}, &KeySent::at);
  if (key == keys_sent.end() || key->at > span.until + evidence.clock_error) {
    return kJoinBase + kJoinRoundTrips * note.round_trip;
  }
  double mbps = note.downlink_mbps;
  for (const FaultNote* fault : subject.described->faults) {
    const bool slows =
        fault->kind == FaultKind::kGroupRate || (fault->kind == FaultKind::kRate && fault->until == kForever);
    if (slows && meets(span_of(*fault), {key->at, span.until})) {
      mbps = std::min(mbps, fault->mbps);
    }
  }
  const Frame& frame = evidence.stream.frames[key->frame];
  const double bits = 8.0 * (key->is_join_key ? frame.join_key_bytes : frame.bytes);
  return kJoinBase + kJoinRoundTrips * evidence.world.round_trip(&note, key->relay) +
         from_seconds(bits / std::max(mbps * 1e6, 1.0));
}

TrueTime Watch::first_refusal(TimeSpan span) const {
  return first_within(refusals, span);
}

TrueTime Watch::first_told_no(TimeSpan span) const {
  return first_within(told_no, span);
}

TimeSpan Watch::up_to_refusal(TimeSpan span) const {
  return {span.from, std::min(span.until, first_refusal(span))};
}

std::string Watch::describe_gap(std::size_t index) const {
  const Picture& picture = pictures[index];
  const std::vector<Frame>& frames = evidence.stream.frames;
  std::string text = fmt::format(
      "{} at relay {}, from frame {} to {}", subject.name, raw(evidence.numbering.id_of(picture.relay)),
      frames[picture.frame].id,
      index + 1 < pictures.size() ? fmt::to_string(frames[pictures[index + 1].frame].id) : "the end");
  std::set<const FaultNote*> named;
  for (const Block* block : touching(gaps[index].span)) {
    const FaultNote& fault = *block->fault;
    if (named.size() < 3 && named.insert(&fault).second) {
      text += fmt::format(
          ", {} {}", fault_name(fault.kind),
          fault.until == kForever ? "for good" : fmt::format("of {} ms", whole_ms(length(span_of(fault)))));
    }
  }
  return text;
}

}  // namespace holdfast::inline lab::check
