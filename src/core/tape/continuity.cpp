#include "core/tape/continuity.h"

#include <utility>

namespace holdfast::inline core {
namespace {

constexpr std::size_t kStepsKept = 256;
// Frames come out of order.
constexpr Duration kPatience = 500ms;
constexpr Duration kSettledAfter = 2s;
// A damaged frame then costs no more of the picture than this.
constexpr Duration kLongestChain = 5min;

}  // namespace

void Continuity::add(Instant now, const Frame& frame) {
  const FrameHeader& header = frame.header();
  if (!header.on_spine()) return;
  newest_captured_ = std::max(newest_captured_, header.captured);
  if (is_key(header.kind)) {
    newest_key_ = header.id;
    key_captured_ = std::max(key_captured_, header.captured);
  }
  // One decoder cannot follow two leaders, so it may lack a picture that is in the archive.
  if (!is_copy(header.kind) && std::exchange(term_, term_of(header.id)) != term_of(header.id)) doubt();
  if (is_key(header.kind)) spine_.erase(header.id);
  spine_.try_emplace(header.id, Step{header, frame.picture_checksum(), is_key(header.kind)});
  const auto captured = [](const auto& each) { return each.second.header.captured; };
  if (spine_.size() > kStepsKept) spine_.erase(std::ranges::min_element(spine_, {}, captured));
  for (auto& [id, step] : spine_) {
    const auto over = spine_.find(step.header.reference);
    if (over != spine_.end() && over->second.picture == step.header.reference_checksum)
      step.is_decodable = over->second.is_decodable;
  }
  const bool is_whole = std::ranges::max_element(spine_, {}, captured)->second.is_decodable;
  broken_since_ = is_whole ? kNever : std::min(broken_since_, now);
}

void Continuity::pass_over(const FrameHeader& header) {
  if (is_key(header.kind)) newest_key_ = std::max(newest_key_, header.id);
  if (header.on_spine()) doubted_until_ = std::max(doubted_until_, header.captured);
}

bool Continuity::admits(const FrameHeader& header, bool is_public) {
  if (!is_public) last_private_ = std::max(last_private_, header.id);
  if (last_private_ >= first_public_) forget_what_was_public();
  if (header.id > last_private_) first_public_ = std::min(first_public_, header.id);
  return is_public && (is_key(header.kind) || header.reference >= first_public_);
}

bool Continuity::wants_checkpoint(Instant now) const {
  return broken_since_ < now - kPatience ||
         key_captured_ < std::max(doubted_until_, newest_captured_ - kLongestChain);
}

FrameId Continuity::settled() const {
  FrameId settled{};
  for (const auto& [id, step] : spine_) {
    if (step.is_decodable && term_of(id) <= term_ && step.header.captured < newest_captured_ - kSettledAfter)
      settled = id;
  }
  return settled;
}

}  // namespace holdfast::inline core
