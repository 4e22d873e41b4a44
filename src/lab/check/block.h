#pragma once

#include <vector>

#include "lab/check/span_set.h"

namespace holdfast::inline lab::check {

// A fault, for as long as it acted on a stream.
struct Block {
  TimeSpan span;
  const FaultNote* fault = nullptr;
};

inline bool is_own(const Block& block) {
  return block.fault->target == FaultTarget::kViewer;
}

SpanSet spans_of(const std::vector<Block>& blocks);

// Adds the parts of `block` in which nothing else `fed` the stream.
void add_outside(const SpanSet& fed, const Block& block, std::vector<Block>& out);

}  // namespace holdfast::inline lab::check
