#include "core/base/fleet_datagram.h"
#include "kits/core_kit/field_setter.h"
#include "kits/core_kit/property.h"

namespace holdfast {
namespace {

template <typename Message>
Message any_message() {
  FieldSetter setter([](std::uint64_t /*old*/) { return *rc::gen::arbitrary<std::uint64_t>(); });
  Message message;
  Message::fields(setter, message);
  return message;
}

template <typename Message>
std::vector<std::uint64_t> values_of(Message message) {
  std::vector<std::uint64_t> values;
  FieldSetter lister([&](std::uint64_t value) { return values.emplace_back(value); });
  Message::fields(lister, message);
  return values;
}

template <typename Message>
bool is_read(ByteView bytes) {
  return wire::dispatch<Message>(bytes, [](const Message& /*message*/) {});
}

template <typename... Messages>
struct Protocol {
  static int readers_of(ByteView bytes) { return (int{is_read<Messages>(bytes)} + ...); }
};

template <typename Message>
class AnyMessage : public testing::Test {};
TYPED_TEST_SUITE(AnyMessage, EveryMessage<testing::Types>);

TYPED_TEST(AnyMessage, FitsADatagramAndIsReadAsItWasWritten) {
  expect_always([] {
    const auto message = any_message<TypeParam>();
    const Bytes bytes = bytes_of(message);
    RC_ASSERT(EveryMessage<Protocol>::readers_of(bytes) == 1);
    RC_ASSERT(wire::dispatch<TypeParam>(bytes, [&](const TypeParam& read) {
      RC_ASSERT(values_of(read) == values_of(message));
      RC_ASSERT(bytes_of(read) == bytes);
    }));
  });
}

TYPED_TEST(AnyMessage, IsRefusedIfCutShortUnlessOnlyWholeTaggedFieldsAreLost) {
  expect_always([] {
    const auto message = any_message<TypeParam>();
    const Bytes bytes = bytes_of(message);
    wire::Writer plain;
    TypeParam::fields(plain, message);
    std::size_t next_field = 1 + plain.view().size();
    for (std::size_t size = 0; size < bytes.size(); ++size) {
      RC_ASSERT(is_read<TypeParam>(ByteView(bytes).first(size)) == (size == next_field));
      if (size != next_field) continue;
      ByteView value;
      wire::Reader(ByteView(bytes).subspan(size + 1)).text(value);
      next_field = static_cast<std::size_t>(value.data() - bytes.data()) + value.size();
    }
  });
}

TYPED_TEST(AnyMessage, IsReadAsBeforeWithAFieldOfALaterRelease) {
  if (TypeParam::kType == wire::Piece::kType) return SUCCEED() << "it ends in its data";
  expect_always([] {
    const auto message = any_message<TypeParam>();
    Bytes bytes = bytes_of(message);
    bytes.insert(bytes.end(), {255, 3, 1, 2, 3});
    RC_ASSERT(wire::dispatch<TypeParam>(
        bytes, [&](const TypeParam& read) { RC_ASSERT(values_of(read) == values_of(message)); }));
    bytes.pop_back();
    RC_ASSERT(!is_read<TypeParam>(bytes));
  });
}

TEST(Message, LongerThanADatagramIsRefused) {
  Bytes bytes = bytes_of(wire::Piece{});
  bytes.resize(kMaxMessageBytes);
  EXPECT_TRUE(is_read<wire::Piece>(bytes));
  bytes.push_back(0);
  EXPECT_FALSE(is_read<wire::Piece>(bytes));
}

TEST(Message, WithAFieldPastItsLimitIsRefused) {
  EXPECT_FALSE(is_read<wire::Piece>(bytes_of(wire::Piece{.frame_bytes = kMaxFrameBytes + 1})));
  EXPECT_FALSE(is_read<wire::Piece>(bytes_of(wire::Piece{.sequence = ~0ULL})));
  EXPECT_FALSE(is_read<wire::Grant>(bytes_of(wire::Grant{.stamp = Duration::max()})));
  EXPECT_FALSE(is_read<wire::Refusal>(Bytes{wire::Refusal::kType, raw(RefusalReason::kElsewhere) + 1, 0, 0}));
}

TEST(Message, TheFullestReportOfAWeekLongStreamKeepsTo256Bytes) {
  const FrameId frame = frame_id(Term{7 * 86'400 * 20}, 7 * 86'400 * 60);
  constexpr std::uint32_t kRelays = 10'000;
  constexpr std::uint32_t kViewers = 1'000'000;
  wire::Report report{.number = 7 * 86'400 * 10,
                      .stamp = 7 * 24h,
                      .echo = 7 * 24h,
                      .holdings = {.frames = std::vector(wire::Holdings::kMaxFrames, frame),
                                   .slowest = frame,
                                   .staleness = 2s},
                      .load = {.relays = kRelays,
                               .members = kViewers,
                               .guests = kViewers,
                               .free_seats = 100 * kViewers,
                               .displaced = kViewers,
                               .seatless = kViewers,
                               .refusals = 100 * kViewers,
                               .freezes = 100 * kViewers,
                               .lossy = kViewers,
                               .egress_bound = kRelays,
                               .cpu_bound = kRelays,
                               .overloaded = kRelays,
                               .lent = kViewers,
                               .missing = kViewers,
                               .newcomers = kViewers,
                               .overdrawn = kViewers,
                               .claims = std::vector<std::uint32_t>(Load::kMaxListed)}};
  EXPECT_LE(kFleetIdsBytes + bytes_of(report).size(), 256U);
  report.holdings.frames.resize(wire::Report::kFramesBesideReleases);
  report.load.releases.assign(Load::kReleasesOfAReport, {UINT32_MAX, UINT32_MAX, UINT32_MAX});
  EXPECT_LE(kFleetIdsBytes + bytes_of(report).size(), 256U);
}

TEST(Message, APieceOfAWeekLongStreamFitsBetweenServers) {
  const Bytes data(wire::kMaxPieceBytes);
  const wire::Piece piece{.sequence = 7ULL * 86'400 * 10'000,
                          .frame = {.id = FrameId{7ULL * 86'400 * 60}},
                          .frame_bytes = kMaxFrameBytes,
                          .data = data};
  EXPECT_LE(sizeof(SessionId) + bytes_of(piece).size(), kMaxMessageBytes);
}

// A server's link takes whatever a viewer's does, behind its session's id.
TEST(Message, APieceFitsWithEveryNumberAtItsLargest) {
  const Bytes data(wire::kMaxPieceBytes);
  const wire::Piece piece{.sequence = INT64_MAX,
                          .frame = {.id = FrameId{UINT64_MAX}, .kind = FrameKind::kJoinKey},
                          .frame_bytes = kMaxFrameBytes,
                          .data = data};
  EXPECT_LE(bytes_of(piece).size(), kMaxMessageBytes);
}

}  // namespace
}  // namespace holdfast
