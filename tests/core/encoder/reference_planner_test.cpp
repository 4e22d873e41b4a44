#include "core/encoder/production/reference_planner.h"

#include "core/source/slot_table.h"
#include "kits/core_kit/frames.h"
#include "kits/core_kit/property.h"

namespace holdfast {
namespace {

constexpr std::uint32_t kChange = 3000;

// A planner after a shared key of capture 1. Its slot table aborts if a slot read does not hold the
// reference.
struct Planning {
  explicit Planning(const TreeShape& shape = {8, {4, 2}}) : planner(shape) { key(); }

  Capture capture(std::uint32_t change) {
    const Capture next{.id = FrameId{++captures}, .change_bytes = change};
    planner.on_capture(next);
    return next;
  }

  void key() { slots.apply(planner.plan_shared_key(capture(kChange)).request); }

  EncodeRequest frame(std::uint32_t change = kChange, bool anchor_wanted = false) {
    const EncodeRequest request = planner.plan(capture(change), anchor_wanted).request;
    slots.apply(request);
    if (request.kind != FrameKind::kInner) planner.on_spine_made(change);
    return request;
  }

  // Plans up to the end of the next `count` spine steps, and gives the last spine frame.
  EncodeRequest steps(int count, bool anchor_wanted = false, std::uint32_t change = kChange) {
    EncodeRequest request;
    while (count > 0) {
      request = frame(change, anchor_wanted);
      if (request.kind != FrameKind::kInner) --count;
    }
    return request;
  }

  ReferencePlanner planner;
  SlotTable slots;
  std::uint64_t captures = 0;
};

TEST(ReferencePlanner, BuildsAShallowTree) {
  Planning planning;
  std::vector<FrameId> references;
  for (int count = 0; count < 8; ++count) references.push_back(planning.frame().reference);
  EXPECT_EQ(references, ids(1, 1, 3, 1, 5, 5, 7, 1));
}

TEST(ReferencePlanner, HasStepsOfTwelveAtThirtyFramesASecond) {
  Planning planning(tree_shape(30));
  std::vector<FrameId> references;
  for (int count = 0; count < 12; ++count) references.push_back(planning.frame().reference);
  EXPECT_EQ(references, ids(1, 1, 3, 1, 5, 5, 7, 5, 9, 9, 11, 1));
}

TEST(ReferencePlanner, LeavesEachSpineFrameInItsSlotForFiveMoreSteps) {
  Planning planning;
  std::set<std::uint8_t> slots;
  for (int step = 0; step < 6; ++step) {
    const EncodeRequest spine = planning.steps(1);
    planning.planner.pin(spine.id);
    slots.insert(spine.refresh_slot);
  }
  EXPECT_EQ(slots.size(), 6);
}

TEST(ReferencePlanner, OnAStillScreenPredictsFromTheSpine) {
  Planning planning;
  for (int count = 0; count < 8; ++count) EXPECT_EQ(planning.frame(0).reference, FrameId{1});
}

TEST(ReferencePlanner, StartsASpineStepAtALargeChange) {
  Planning planning;
  planning.steps(4);
  EXPECT_EQ(planning.frame(100'000).kind, FrameKind::kSpine);
}

TEST(ReferencePlanner, NeverEvictsTheOldestCandidate) {
  Planning planning;
  planning.planner.pin(FrameId{1});
  const FrameId newest = planning.steps(20).id;
  EXPECT_EQ(planning.planner.candidates().front(), FrameId{9});
  EXPECT_EQ(planning.planner.candidates().back(), newest);
}

TEST(ReferencePlanner, AnAnchorRetiresTheCandidatesThatItBypasses) {
  Planning planning;
  planning.planner.pin(FrameId{1});
  planning.steps(2);
  const EncodeRequest anchor = planning.steps(1, true);
  EXPECT_EQ(anchor.kind, FrameKind::kAnchor);
  EXPECT_EQ(anchor.reference, FrameId{1});
  EXPECT_EQ(planning.planner.candidates(), std::vector{anchor.id});
  EXPECT_EQ(planning.steps(1, true).kind, FrameKind::kSpine) << "until that anchor is common";
}

TEST(ReferencePlanner, MakesAnAnchorUnaskedOnlyIfItIsFree) {
  for (const std::uint32_t change : {100U, kChange}) {
    Planning planning;
    planning.planner.pin(FrameId{1});
    EXPECT_EQ(planning.steps(2, false, change).kind == FrameKind::kAnchor, change < kChange);
  }
}

TEST(ReferencePlanner, MakesNoAnchorFromAFrameSixtyCapturesOld) {
  Planning planning;
  planning.planner.pin(FrameId{1});
  planning.steps(7);
  EXPECT_EQ(planning.steps(1, true).kind, FrameKind::kSpine);
}

TEST(ReferencePlanner, MakesNoAnchorThatReachesBehindAJoinKey) {
  Planning planning;
  planning.planner.pin(FrameId{1});
  planning.planner.on_join_key(planning.steps(1).id);
  EXPECT_EQ(planning.steps(1, true).kind, FrameKind::kSpine);
}

TEST(ReferencePlanner, ASharedKeyClearsThePinAndTheCandidates) {
  Planning planning;
  planning.planner.pin(FrameId{1});
  planning.steps(2);
  planning.key();
  EXPECT_EQ(planning.planner.candidates(), ids(18));
  EXPECT_EQ(planning.steps(2, true).kind, FrameKind::kSpine);
}

TEST(ReferencePlanner, InAnyHistoryReadsTheRightSlotAndAnchorsOnlyFromThePin) {
  expect_always([&] {
    Planning planning(tree_shape(*rc::gen::element(1, 5, 15, 24, 30, 50, 60)));
    FrameId pinned{};
    FrameId spine{1};
    for (int count = 0; count < 300; ++count) {
      const std::size_t draw = any_between(0, 99);
      const std::vector<FrameId> candidates = planning.planner.candidates();
      if (draw == 0) {
        planning.key();
        pinned = {};
        spine = FrameId{planning.captures};

      } else if (draw < 10 && !candidates.empty()) {
        planning.planner.pin(pinned = candidates[any_between(0, candidates.size() - 1)]);
      } else if (draw < 20) {
        planning.capture(kChange);
      } else {
        const EncodeRequest request = planning.frame(1U << any_between(0, 16), draw % 2 == 0);
        RC_ASSERT(planning.planner.references_kept() <= std::uint32_t{kSlotCount});
        if (request.kind == FrameKind::kAnchor) {
          RC_ASSERT(request.reference == pinned && raw(request.id) - raw(pinned) < 60U);
        } else {
          RC_ASSERT(request.reference == spine ||
                    (request.kind == FrameKind::kInner && request.reference > spine));
        }
        if (request.kind != FrameKind::kInner) spine = request.id;
      }
    }
  });
}

}  // namespace
}  // namespace holdfast
