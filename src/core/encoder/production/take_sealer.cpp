#include "core/encoder/production/take_sealer.h"

#include <algorithm>
#include <ranges>

namespace holdfast::inline core {
namespace {

// A late sender may still be bringing an earlier one.
constexpr std::size_t kTakesKept = 16;

}  // namespace

void TakeSealer::follow(Instant now, const RecordSwitch& told) {
  if (told.revision < revision_) return;
  const bool is_new = told.revision != revision_;
  revision_ = told.revision;
  const Instant switched_on = told.on_for >= kAlways ? kLongAgo : now - told.on_for;
  if (is_on() && takes_.back().take == told.take) {
    // Each hears of a switch after it, so the earliest is the best.
    takes_.back().switched_on = std::min(takes_.back().switched_on, switched_on);
    return;
  }
  if (!is_new) return;
  if (is_on()) takes_.back().switched_off = now;
  if (told.take < Take::kLowest) return;
  takes_.push_back({told.take, switched_on});
  if (takes_.size() > kTakesKept) takes_.erase(takes_.begin());
}

std::optional<RecordSwitch> TakeSealer::word(Instant now) const {
  if (!revision_) return std::nullopt;
  if (!is_on()) return RecordSwitch{*revision_};
  return RecordSwitch{*revision_, takes_.back().take, std::min(now - takes_.back().switched_on, kAlways)};
}

// It goes by when the sender made it, and leaves out what is in doubt.
const TakeSealer::Known* TakeSealer::take_of(Instant captured, const Age& age) const {
  for (const Known& each : takes_ | std::views::reverse) {
    if (captured - age.most >= each.begins() && captured - age.least < each.switched_off) return &each;
  }
  return nullptr;
}

TakeSpan TakeSealer::span_at(Instant captured, const Age& age) const {
  for (const Known& each : takes_ | std::views::reverse) {
    const Instant end = std::min(captured, each.switched_off);
    if (end < each.begins()) continue;
    return {.take = each.take,
            .began_ago = std::min(captured - each.begins(), kAlways),
            .ended_ago = captured - end,
            .is_draining = end < captured && captured - age.most < end};
  }
  return {};
}

void TakeSealer::seal(FrameHeader& header, Instant captured, ByteView payload) {
  if (!revision_) return;
  const Age age = age_of_picture(payload);
  const Known* known = take_of(captured, age);
  const Take picture = known == nullptr ? Take::kOffTheRecord : known->take;
  Take over = is_key(header.kind) ? picture : slots_[header.read_slot];
  // A leader of release 0.7.0 sealed nothing.
  if (over == Take::kUnsealed && known != nullptr && known->switched_on == kLongAgo) over = picture;
  // A change of a picture gives that picture away, and another take may be deleted by itself.
  header.marks.take = over == picture ? picture : Take::kOffTheRecord;
  // A sender has leapt from one take into another. A deletion of either takes the earlier, so this goes too.
  if (over == newest_ && std::min(over, picture) >= Take::kLowest)
    header.marks.take = std::min(over, picture);
  if (header.on_spine() && !is_copy(header.kind)) newest_ = picture;
  if (header.on_spine()) header.marks.span = span_at(captured, age);
  if (!is_copy(header.kind)) slots_.store(header.kind, header.refresh_slot, picture);
}

void TakeSealer::seal(Bytes& opus, Instant captured) const {
  if (!revision_) return;
  const Known* known = take_of(captured, age_of_sound(opus));
  seal_sound(opus, known == nullptr ? Take::kOffTheRecord : known->take);
}

}  // namespace holdfast::inline core
