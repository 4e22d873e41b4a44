#include "media/input/rtp_feed.h"

#include <gtest/gtest.h>

#include <deque>

namespace holdfast {
namespace {

class Datagrams final : public ByteFeed {
 public:
  explicit Datagrams(std::deque<Bytes> all) : all_(std::move(all)) {}

  int read(std::span<std::uint8_t> into) override {
    if (all_.empty()) return 0;
    const int bytes = move_bytes(all_.front(), into);
    all_.pop_front();
    return bytes;
  }

 private:
  std::deque<Bytes> all_;
};

Bytes rtp(std::uint16_t number, char payload, std::uint8_t source = 1) {
  const auto byte = [](int value) { return static_cast<std::uint8_t>(value); };
  return {0x80, 33, byte(number >> 8), byte(number), 0, 0, 0, 0, 0, 0, 0, source, byte(payload)};
}

// It reads until it has `count` bytes, or the feed has ended.
std::string unpacked(const Bytes& first, std::deque<Bytes> rest, std::size_t count) {
  const auto feed = unpack_rtp(std::make_unique<Datagrams>(std::move(rest)), first);
  std::string text;
  Bytes buffer(100);
  for (int bytes = 0; text.size() < count && (bytes = feed->read(buffer)) >= 0;) {
    text.append(buffer.begin(), buffer.begin() + bytes);
  }
  return text;
}

TEST(RtpFeed, PutsPacketsInOrderOnceEachAndGivesUpALostOne) {
  EXPECT_EQ(unpacked(rtp(65534, 'a'), {rtp(0, 'c'), rtp(65535, 'b'), rtp(0, 'c'), rtp(2, 'e')}, 4), "abce");
}

TEST(RtpFeed, TakesASenderWhoStartsAgain) {
  EXPECT_EQ(unpacked(rtp(900, 'a'), {rtp(7, 'b'), rtp(5, 'c', 2)}, 3), "abc");
}

TEST(RtpFeed, LeavesOutExtensionsPaddingAndReportsAndEndsAtAGoodbye) {
  Bytes dressed = rtp(2, 0);
  dressed[0] = 0xb0;
  dressed.insert(dressed.end(), {0, 0, 1, 9, 9, 9, 9, 'b', 0, 2});
  Bytes cut = rtp(3, 0);
  cut[0] = 0xbf;
  const Bytes report{0x80, 201, 0, 1, 0, 0, 0, 1};
  const Bytes goodbye{0x80, 201, 0, 1, 0, 0, 0, 1, 0x81, 203, 0, 1, 0, 0, 0, 1};
  EXPECT_EQ(unpacked(rtp(1, 'a'), {dressed, report, cut, rtp(4, 'c'), goodbye, rtp(5, 'd')}, 4), "abc");
}

}  // namespace
}  // namespace holdfast
