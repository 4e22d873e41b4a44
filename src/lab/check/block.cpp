#include "lab/check/block.h"

namespace holdfast::inline lab::check {

SpanSet spans_of(const std::vector<Block>& blocks) {
  std::vector<TimeSpan> spans(blocks.size());
  std::ranges::transform(blocks, spans.begin(), &Block::span);
  return SpanSet(std::move(spans));
}

void add_outside(const SpanSet& fed, const Block& block, std::vector<Block>& out) {
  if (length(block.span) == Duration{}) {
    out.push_back(block);
  }
  for (const TimeSpan& span : fed.holes(block.span)) {
    out.push_back({span, block.fault});
  }
}

}  // namespace holdfast::inline lab::check
