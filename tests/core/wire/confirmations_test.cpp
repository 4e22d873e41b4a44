#include "core/wire/confirmations.h"

#include <set>

#include "kits/core_kit/property.h"

namespace holdfast {
namespace {

using Model = std::set<std::uint64_t>;

// Adds ids behind and ahead of the newest, near it and past the window, to both.
void add_some(Confirmations& confirmed, Model& model) {
  for (std::size_t count = any_between(0, 40); count > 0; --count) {
    const std::uint64_t reach = *rc::gen::element(3, 70, 140);
    const std::uint64_t newest = raw(confirmed.newest);
    const std::uint64_t id = any_between(newest > reach ? newest - reach : 1, newest + reach);
    confirmed.add(FrameId{id});
    model.insert(id);
  }
  std::erase_if(model, [&](std::uint64_t id) { return id + Confirmations::kSpan <= raw(confirmed.newest); });
}

TEST(Confirmations, HoldExactlyWhatWasAddedWithinTheWindow) {
  expect_always([] {
    Confirmations confirmed;
    Model model;
    add_some(confirmed, model);
    RC_ASSERT(raw(confirmed.newest) == (model.empty() ? 0 : *model.rbegin()));
    for (std::uint64_t id = 0; id < raw(confirmed.newest) + 200; ++id) {
      RC_ASSERT(confirmed.has(FrameId{id}) == model.contains(id));
    }
  });
}

TEST(Confirmations, ListEachFrameBeyondAnEarlierStateOnce) {
  expect_always([] {
    Confirmations confirmed;
    Model model;
    add_some(confirmed, model);
    const Confirmations earlier = confirmed;
    const Model earlier_model = model;
    add_some(confirmed, model);
    std::erase_if(model, [&](std::uint64_t id) { return earlier_model.contains(id); });
    confirmed.for_each_beyond(earlier, [&](FrameId id) { RC_ASSERT(model.erase(raw(id)) == 1U); });
    RC_ASSERT(model.empty());
  });
}

TEST(Confirmations, NeverListAFrameBeforeTheFirst) {
  std::vector<std::uint64_t> listed;
  const Confirmations all{.newest = FrameId{2}, .bits = {~0ULL, ~0ULL}};
  all.for_each_beyond({}, [&](FrameId id) { listed.push_back(raw(id)); });
  EXPECT_EQ(listed, (std::vector<std::uint64_t>{2, 1}));
}

}  // namespace
}  // namespace holdfast
