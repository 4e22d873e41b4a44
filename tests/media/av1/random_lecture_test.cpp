#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "core/base/random.h"
#include "core/source/slot_table.h"
#include "kits/av1_kit/fidelity.h"
#include "kits/av1_kit/pictures.h"
#include "kits/av1_kit/planning.h"
#include "media/av1/frame_coder.h"
#include "media/av1/join_key_coder.h"
#include "media/av1/scroll_denoiser.h"

namespace holdfast {
namespace {

// Dense enough for a turn to count as a large change, and cheap enough for an anchor to reach back over two.
SharedPicture dense_page(std::uint64_t seed) {
  auto page = std::make_shared<Picture>(*noise({800, 1000}, 1, 1));
  const Random random(seed);
  for (int y = 0; y < page->height(0); ++y) {
    for (int x = 0; x < page->width(0); ++x) {
      const std::uint64_t letter = random.fork(y / 16).fork(x / 8).next();
      const bool is_ink = y % 16 < 12 && x % 8 < 6 && ((letter >> ((y % 16 / 4 * 8) + (x % 8))) & 1) != 0;
      page->row(0, y)[x] = is_ink ? 50 : 200;
    }
  }
  return page;
}

// A presenter who rests, types, scrolls, turns pages and resizes the window.
class Presenter {
 public:
  explicit Presenter(Random random) : random_(random) {}

  SharedPicture next() {
    if (left_-- <= 0) choose();
    if (doing_ == Doing::kScrolling) top_ = (top_ + 14) % 600;
    if (doing_ == Doing::kTyping) ++typed_;
    auto picture = std::make_shared<Picture>(*part_of(*pages_[page_], 0, top_, size_));
    for (int mark = 0; mark < typed_; ++mark) {
      for (int y = 20; y < 32; ++y)
        std::fill_n(picture->row(0, y) + (mark % 40 * 12), 9, 60 + (mark * 37 % 150));
    }
    return picture;
  }

 private:
  enum class Doing : std::uint8_t { kResting, kTyping, kScrolling, kTurning };

  void choose() {
    doing_ = static_cast<Doing>(std::min<std::uint64_t>(random_.below(5), 3));
    left_ = doing_ == Doing::kTurning ? 0 : static_cast<int>(random_.below(8));
    if (doing_ != Doing::kTurning) return;
    page_ = (page_ + 1 + random_.below(pages_.size() - 1)) % pages_.size();
    top_ = typed_ = 0;
    if (random_.below(10) == 0) size_ = size_.width == 640 ? PictureSize{770, 322} : PictureSize{640, 360};
  }

  std::array<SharedPicture, 4> pages_{dense_page(1), dense_page(2), dense_page(3), noise({800, 1000}, 1, 24)};
  Random random_;
  Doing doing_{};
  int left_ = 0;
  std::size_t page_ = 0;
  int top_ = 0;
  int typed_ = 0;
  PictureSize size_{640, 360};
};

// Two encoders that take turns, and viewers who each began at some key. Each frame has passed its encoder's
// check, so the first viewer sees what libaom does.
class RandomLecture : public testing::TestWithParam<int> {
 protected:
  void send(const Capture& capture, const Picture& input, const SharedPicture& picture) {
    const EncodeRequest request = planning.next(capture, random.below(4) > 0);
    slots.apply(request);
    const std::optional<Bytes> payload = coders[leader].encode(Instant{kCapturePeriod * raw(capture.id)},
                                                               picture, request, capture.change_bytes);
    ASSERT_TRUE(payload) << "libaom and dav1d differ";
    planning.on_made(payload->size());
    const auto shown = std::make_shared<Picture>(viewers[0].decode(*payload).value());
    EXPECT_GT(compare(input, *shown).worst_block, 20) << "a block is stale";
    for (std::size_t joiner = 1; joiner < viewers.size(); ++joiner)
      ASSERT_TRUE(viewers[joiner].decode(*payload) == *shown) << "joiner " << joiner;
    if (request.kind == FrameKind::kInner) return;
    spine_id = request.id;
    spine = {is_key(request.kind) ? std::uint8_t{0} : request.refresh_slot, shown};
  }

  // As a restarted standby also does. The inner frames that follow need what came since the spine frame.
  void join() {
    planning.planner.on_join_key(spine_id);
    const std::optional<Bytes> key = join_keys[leader].encode(coders[leader].spine());
    ASSERT_TRUE(key && viewers.emplace_back().decode(*key) == *spine.picture);
  }

  void take_over() {
    leader = 1 - leader;
    coders[leader].resume(spine.slot, spine.picture);
    planning.planner.resume(spine_id, spine.slot);
    slots.keep_only(spine_id, spine.slot);
  }

  Random random{static_cast<std::uint64_t>(GetParam())};
  std::array<FrameCoder, 2> coders{FrameCoder(8), FrameCoder(8)};
  std::array<JoinKeyCoder, 2> join_keys;
  std::size_t leader = 0;
  Planning planning;
  SlotTable slots;
  std::deque<Dav1dDecoder> viewers{1};
  FrameId spine_id{};
  SlotPicture spine;
};

INSTANTIATE_TEST_SUITE_P(Av1, RandomLecture, testing::Range(1, 25));

TEST_P(RandomLecture, EveryViewerSeesTheEncodersPicture) {
  Presenter presenter(random.fork(1));
  const std::uint64_t lag = 4 + random.below(28);  // captures until a spine frame is common
  SharedPicture before;
  for (std::uint64_t number = 1; number <= 150 && !HasFailure(); ++number) {
    SCOPED_TRACE("capture " + std::to_string(number));
    const SharedPicture picture = presenter.next();
    Capture capture{.id = FrameId{number}, .needs_key = !before || before->size() != picture->size()};
    const Step step = take_step(before, picture);
    capture.change_bytes = step.change_bytes;
    before = step.picture;
    if (number > 1 && random.below(50) == 0) take_over();
    send(capture, *picture, step.picture);
    if (spine_id == capture.id && random.below(5) == 0) join();
    if (number > lag) planning.confirm(FrameId{number - lag});
  }
}

}  // namespace
}  // namespace holdfast
