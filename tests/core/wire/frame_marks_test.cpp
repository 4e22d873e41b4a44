#include "core/base/age_mark.h"
#include "kits/core_kit/frames.h"
#include "kits/core_kit/property.h"

namespace holdfast {
namespace {

constexpr SenderStamp kStamp{.line = 0x0201, .print = 0x06050403, .time = 7us};

Frame received(const Bytes& payload, const SenderStamp& stamp) {
  FrameHeader header = header_of(1, FrameKind::kSharedKey);
  header.marks.stamp = stamp;
  const Frame sent = Frame::seal(header, payload);
  return Frame::verify({sent.sealed().begin(), sent.sealed().end()}).value();
}

Bytes payload_of(const Frame& frame) {
  return {frame.payload().begin(), frame.payload().end()};
}

TEST(AFramesMarks, ArePaddingAfterTheSequenceHeader) {
  const Bytes key{0x12, 0, 0x0a, 1, 9, 0x32, 1, 9};
  const Frame frame = received(key, kStamp);
  EXPECT_EQ(frame.header().marks.stamp, kStamp);
  EXPECT_EQ(payload_of(frame),
            (Bytes{0x12, 0, 0x0a, 1, 9, 0x7a, 11, 'M', 140, 7, 1, 2, 3, 4, 5, 6, 7, 0x80, 0x32, 1, 9}));
  EXPECT_EQ(payload_of(received(key, {})), key);
}

TEST(AFramesMarks, LeaveItsAgeWhereRecordersLookForIt) {
  Bytes late{0x12, 0, 0x32, 1, 9};
  mark_picture(late, Instant{1h}, {Instant{1h} - 3s, Instant{1h} - 3s});
  const Frame frame = received(late, kStamp);
  EXPECT_EQ(age_of_picture(frame.payload()).least, 3s);
  EXPECT_EQ(frame.header().marks.stamp, kStamp);
}

TEST(AFramesMarks, AreReadBesideThoseOfALaterRelease) {
  const Bytes later{0x12, 0, 0x7a, 14, 'M', 255, 1, 1, 140, 7, 1, 2, 3, 4, 5, 6, 7, 0x80, 0x32, 1, 9};
  EXPECT_EQ(marks_of(later).stamp, kStamp);
}

TEST(AFramesMarks, AreThoseThatWereSealedWhateverItsPayloadLooksLike) {
  expect_always([] {
    const std::vector<Bytes> parts{
        {0x12, 0}, {0x0a}, {0x7a}, {2}, {200}, {0x7a, 2, 'M', 0x80}, payload_of(received({}, {.line = 9}))};
    Bytes payload;
    for (std::size_t left = any_between(0, 6); left > 0; --left)
      std::ranges::copy(parts[any_between(0, parts.size() - 1)], std::back_inserter(payload));
    for (const SenderStamp& stamp : {kStamp, SenderStamp{}})
      RC_ASSERT(received(payload, stamp).header().marks.stamp == stamp);
  });
}

}  // namespace
}  // namespace holdfast
