#include "kits/core_kit/frames.h"
#include "kits/core_kit/property.h"

namespace holdfast {
namespace {

Frame any_frame() {
  const std::size_t reference = any_between(1, std::size_t{1} << 40);
  FrameHeader header = header_of(reference + any_between(1, 60), static_cast<FrameKind>(any_between(0, 4)));
  if (!is_key(header.kind)) {
    header.reference = FrameId{reference};
    header.read_slot = static_cast<std::uint8_t>(any_between(0, kSlotCount - 1));
    header.refresh_slot = static_cast<std::uint8_t>(any_between(0, kSlotCount - 1));
  }
  if (header.kind != FrameKind::kSharedKey) header.reference_checksum = *rc::gen::arbitrary<std::uint64_t>();
  return Frame::seal(header, *rc::gen::arbitrary<Bytes>());
}

Bytes copy_of(ByteView bytes) {
  return {bytes.begin(), bytes.end()};
}

TEST(SealedFrame, VerifiesAsTheSameFrame) {
  expect_always([] {
    const Frame frame = any_frame();
    const std::optional<Frame> read = Frame::verify(copy_of(frame.sealed()));
    RC_ASSERT(read.has_value());
    RC_ASSERT(read->picture_checksum() == frame.picture_checksum());
    RC_ASSERT(copy_of(Frame::seal(read->header(), read->payload()).sealed()) == copy_of(frame.sealed()));
  });
}

TEST(SealedFrame, FailsWithAnyBitFlipped) {
  expect_always([] {
    const Bytes sealed = copy_of(any_frame().sealed());
    for (std::size_t bit = 0; bit < 8 * sealed.size(); ++bit) {
      Bytes damaged = sealed;
      damaged[bit / 8] ^= 1U << (bit % 8);
      RC_ASSERT(!Frame::verify(damaged).has_value());
    }
  });
}

TEST(SealedFrame, FailsAtAnyOtherLength) {
  expect_always([] {
    const Bytes sealed = copy_of(any_frame().sealed());
    for (std::size_t size = 0; size < sealed.size() + 8; ++size) {
      Bytes resized = sealed;
      resized.resize(size);
      RC_ASSERT(Frame::verify(resized).has_value() == (size == sealed.size()));
    }
  });
}

TEST(SealedFrame, GivesAnotherPictureOverTheWrongReferenceUnlessItIsAKey) {
  expect_always([] {
    const Frame frame = any_frame();
    const std::uint64_t picture = frame.decoded_over(frame.header().reference_checksum + 1);
    RC_ASSERT((picture == frame.picture_checksum()) == is_key(frame.header().kind));
  });
}

}  // namespace
}  // namespace holdfast
