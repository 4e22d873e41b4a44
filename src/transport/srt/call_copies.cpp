#include "transport/srt/call_copies.h"

#include <algorithm>

#include "transport/net/clock.h"

namespace holdfast::inline transport {
namespace {

// Until a call is this old, one encoder's refusal ends it. Later it is the lecture, which the other carries.
constexpr Duration kNewCall = 3s;

}  // namespace

void CallCopies::aim_at(std::span<const EncoderInlet> inlets) {
  for (EncoderCopy& copy : copies_) {
    if (std::ranges::none_of(inlets,
                             [&](const EncoderInlet& inlet) { return copy.is_aimed_at(inlet.address); }))
      copy.aim_at(std::nullopt);
  }
  for (const EncoderInlet& inlet : inlets) {
    if (std::ranges::any_of(copies_,
                            [&](const EncoderCopy& copy) { return copy.is_aimed_at(inlet.address); }))
      continue;
    const auto idle = std::ranges::find_if(copies_, &EncoderCopy::is_idle);
    (idle == copies_.end() ? copies_.emplace_back(call_) : *idle).aim_at(inlet);
  }
}

void CallCopies::put(ByteView bytes) {
  if (!copies_.empty()) began_at_ = std::min(began_at_, monotonic_now());
  for (EncoderCopy& copy : copies_) copy.put(bytes);
}

std::vector<Bytes> CallCopies::take_replies() {
  std::vector<Bytes> replies;
  for (EncoderCopy& copy : copies_) {
    if (Bytes reply = copy.take_reply(); !reply.empty()) replies.push_back(std::move(reply));
  }
  return replies;
}

std::vector<EncoderInlet> CallCopies::takers() const {
  std::vector<EncoderInlet> takers;
  for (const EncoderCopy& copy : copies_) {
    const std::optional<EncoderInlet> inlet = copy.inlet();
    if (inlet && copy.state() == EncoderCopy::State::kTaken) takers.push_back(*inlet);
  }
  return takers;
}

bool CallCopies::is_turned_away() const {
  return is_any(EncoderCopy::State::kTurnedAway) && (!is_taken() || monotonic_now() - began_at_ < kNewCall);
}

bool CallCopies::is_any(EncoderCopy::State state) const {
  return std::ranges::find(copies_, state, &EncoderCopy::state) != copies_.end();
}

}  // namespace holdfast::inline transport
