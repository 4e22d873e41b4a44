#include "lab/check/key_checks.h"

#include "lab/check/bounds.h"
#include "lab/check/losses.h"

namespace holdfast::inline lab::check {
namespace {

// Further short blocks can put off the key that it needs to be a member again.
TimeSpan until_settled(const Watch& watch, TimeSpan upset) {
  const TrueTime settled = std::min(upset.until, watch.until) + kSettled;
  const TrueTime member_again =
      watch.member.contains(settled) ? settled : watch.member.holes({settled, kForever}).front().until;
  const Duration error = watch.evidence.clock_error;
  return {upset.from - error, std::min(member_again, watch.until) + error};
}

// When it first confirmed a key that was sent to it after `since`.
TrueTime rejoined(const Watch& watch, TrueTime since) {
  TrueTime first = kForever;
  for (const KeySent& key : watch.keys_sent) {
    const auto [from, until] = watch.keys_confirmed.equal_range(key.frame);
    for (const auto& [frame, at] : std::ranges::subrange(from, until)) {
      first = key.at > since && at >= key.at ? std::min(first, at) : first;
    }
  }
  return first;
}

// Each span allows the one key that check 4 demands after the loss of a relay that counted the viewer. A key
// that ended its wait for a picture meets that demand too.
std::vector<TimeSpan> single_keys(const Watch& watch) {
  std::vector<TimeSpan> windows;
  for (const TimeSpan& loss : counting_losses(watch, LostTo::kEncoderOrViewer)) {
    const TrueTime met = rejoined(watch, loss.from + watch.evidence.clock_error);
    windows.push_back(clip(until_settled(watch, loss), {-kForever, met}));
  }
  std::ranges::sort(windows, {}, &TimeSpan::until);
  return windows;
}

// Check 4 demands a key that is confirmed, so it still demands one when the relay that was sending it is
// killed.
bool died_with_its_relay(const Watch& watch, const KeySent& key) {
  const auto next = std::ranges::upper_bound(watch.keys_sent, key.at, {}, &KeySent::at);
  const TimeSpan on_its_way{key.at, next == watch.keys_sent.end() ? watch.until : next->at};
  return !watch.keys_confirmed.contains(key.frame) &&
         std::ranges::any_of(watch.evidence.world.faults_of(key.relay), [&](const FaultNote* fault) {
           const TimeSpan kill{fault->from, fault->from};
           return fault->kind == FaultKind::kKill && meets(kill, on_its_way) &&
                  std::ranges::any_of(watch.seats, [&](const Seat& seat) {
                    return seat.relay == key.relay && meets(kill, seat.span);
                  });
         });
}

}  // namespace

SpanSet key_entitlement(const Watch& watch) {
  const Duration error = watch.evidence.clock_error;
  std::vector<TimeSpan> spans;
  spans.reserve(watch.waits.size());
  for (const Wait& wait : watch.waits) {
    spans.push_back({wait.span.from - error, wait.span.until + error + 1us});
  }
  // A relay can take up a request after the viewer has given it up as refused.
  for (const TrueTime refused : watch.refusals) {
    const auto next = std::ranges::lower_bound(watch.pictures, refused, {}, &Picture::at);
    for (const Seat& seat : watch.seats) {
      if (seat.span.from >= refused) {
        spans.push_back(
            clip({refused, seat.span.until},
                 {seat.span.from - watch.evidence.world.round_trip(watch.subject.note(), seat.relay) - error,
                  next == watch.pictures.end() ? watch.until : next->at + error}));
      }
    }
  }
  for (const Gap& gap : watch.gaps) {
    if (gap.is_return()) {
      spans.push_back({gap.span.from - error, gap.span.until + error + 1us});
    }
  }
  return SpanSet(std::move(spans));
}

SpanSet key_need(const Watch& watch) {
  std::vector<TimeSpan> spans = watch.member.holes({watch.subject.lives.front().born, watch.until});
  std::ranges::copy(key_entitlement(watch).spans(), std::back_inserter(spans));
  for (const Gap& gap : watch.gaps) {
    if (length(gap.span) > kMaxNetGap) {
      spans.push_back(gap.span);
    }
  }
  return SpanSet(std::move(spans));
}

SpanSet judge_keys(const Watch& watch, Findings& findings) {
  const SpanSet entitled = key_entitlement(watch);
  std::vector<TimeSpan> owed = single_keys(watch);
  std::vector<TimeSpan> unused = owed;
  for (const KeySent& key : watch.keys_sent) {
    if (!key.is_join_key || key.at >= watch.until || entitled.contains(key.at)) {
      continue;
    }
    const auto window =
        std::ranges::find_if(unused, [&](TimeSpan span) { return meets({key.at, key.at}, span); });
    if (window == unused.end()) {
      findings.add(Rule::kKeySent, key.at,
                   "relay {} sent the join key of frame {} to {}, which had a picture and no long block",
                   raw(key.relay), watch.evidence.stream.frames[key.frame].id, watch.subject.name);
    } else if (!died_with_its_relay(watch, key)) {
      unused.erase(window);
    }
  }
  owed.insert(owed.end(), entitled.spans().begin(), entitled.spans().end());
  return SpanSet(std::move(owed));
}

}  // namespace holdfast::inline lab::check
