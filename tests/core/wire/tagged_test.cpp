#include <gtest/gtest.h>

#include "kits/core_kit/field_setter.h"

namespace holdfast {
namespace {

struct Before {
  static constexpr std::uint8_t kType = 200;
  std::uint32_t plain = 0;
  SourceState source{};

  static void fields(auto& io, auto& self) {
    io.number(self.plain);
    io.tagged(2, self.source, SourceState::kLive);
  }
};

struct After {
  static constexpr std::uint8_t kType = Before::kType;
  std::uint32_t plain = 0;
  SourceState source{};
  Duration wait = 1s;
  bool flag = false;
  FrameId frame{};
  std::string name;
  std::vector<wire::Credit> credits;
  ByteView padding;

  static void fields(auto& io, auto& self) {
    io.padding(self.padding);
    io.tagged(7, self.wait);
    io.number(self.plain);
    io.tagged(2, self.source, SourceState::kEnded);
    io.tagged(3, self.flag);
    io.tagged(4, self.frame);
    io.tagged(5, self.name, kMaxNameBytes);
    io.tagged(6, self.credits);
  }
};

template <typename Message>
Message read_as(const Bytes& bytes) {
  Message read;
  EXPECT_TRUE(wire::dispatch<Message>(bytes, [&](const Message& message) { read = message; }));
  return read;
}

TEST(TaggedField, OfEveryKindIsReadAsItWasWritten) {
  const Bytes zeros(9);
  const Bytes bytes =
      bytes_of(After{5, SourceState::kEnded, 3ms, true, FrameId{9}, "hall", {{1, 2, 3s, 4}}, zeros});
  const auto read = read_as<After>(bytes);
  EXPECT_EQ(read.name, "hall");
  EXPECT_EQ(read.padding.size(), 9U);
  EXPECT_EQ(bytes_of(read), bytes);
}

TEST(TaggedField, TakesNoBytesWhileItIsZero) {
  EXPECT_EQ(bytes_of(After{.plain = 5, .wait = {}}), (Bytes{After::kType, 5}));
}

TEST(TaggedField, IsSkippedByAnEarlierRelease) {
  const auto read =
      read_as<Before>(bytes_of(After{.plain = 5, .source = SourceState::kLive, .name = "hall"}));
  EXPECT_EQ(read.plain, 5U);
  EXPECT_EQ(read.source, SourceState::kLive);
}

TEST(TaggedField, IsZeroFromAnEarlierRelease) {
  EXPECT_EQ(read_as<After>(bytes_of(Before{})).wait, Duration{});
}

TEST(TaggedField, IsZeroIfItsValueIsOfALaterRelease) {
  EXPECT_EQ(read_as<Before>(bytes_of(After{.source = SourceState::kEnded})).source, SourceState{});
}

template <typename Request>
void expect_ranges_to_be_heeded() {
  const auto is_refused = [](int newest, int older) {
    return wire::offers_no_shared_version<Request>(bytes_of(Request{
        .version = static_cast<std::uint8_t>(newest), .older_versions = static_cast<std::uint8_t>(older)}));
  };
  const auto [oldest, newest] = Request::kVersions;
  EXPECT_TRUE(is_refused(oldest - 1, 2));
  EXPECT_FALSE(is_refused(oldest, 0));
  EXPECT_FALSE(is_refused(newest + 2, 2));
  EXPECT_TRUE(is_refused(newest + 2, 1));
  EXPECT_TRUE(wire::offers_no_shared_version<Request>(Bytes{Request::kType, 99, 1, 2, 3}));
}

TEST(Versions, ARequestIsRefusedOnlyIfItsRangeMissesOurs) {
  expect_ranges_to_be_heeded<wire::Hello>();
  expect_ranges_to_be_heeded<wire::Attach>();
}

}  // namespace
}  // namespace holdfast
