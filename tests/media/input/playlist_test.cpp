#include <gtest/gtest.h>

#include "media/input/playlist_place.h"

namespace holdfast {
namespace {

const std::string kUrl = "https://host/talks/live/list.m3u8?from=a/b";

Playlist numbered(int first, int last) {
  std::string text =
      "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:" + std::to_string(first) + "\n";
  for (int number = first; number <= last; ++number)
    text += "#EXTINF:2,\ns" + std::to_string(number) + ".ts\n";
  return parse_playlist(text, kUrl).value();
}

std::vector<std::int64_t> take_all(PlaylistPlace& place) {
  std::vector<std::int64_t> numbers;
  for (; place.next() != nullptr; place.advance()) numbers.push_back(place.next()->number);
  return numbers;
}

TEST(PlaylistText, AsWindowsSavesItHasItsUrlsMadeWhole) {
  const auto list = parse_playlist(
      "\xef\xbb\xbf#EXTM3U\r\n#EXT-X-ENDLIST "
      "\r\n\r\na.ts?k=/..\r\n../b.ts\r\n/c.ts\r\n//other/d.ts\r\nhttp://third/e.ts",
      kUrl);
  std::vector<std::string> urls;
  for (const Playlist::Segment& segment : list.value().segments) urls.push_back(segment.media.url);
  EXPECT_EQ(urls, (std::vector<std::string>{"https://host/talks/live/a.ts?k=/..", "https://host/talks/b.ts",
                                            "https://host/c.ts", "https://other/d.ts", "http://third/e.ts"}));
  EXPECT_TRUE(list->is_closed);
}

TEST(PlaylistText, NamesItsLargestVariantAndThatOnesDefaultSound) {
  const auto list = parse_playlist(R"(#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="hi",NAME="a,b",URI="other.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="hi",DEFAULT=YES,URI="sound.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=5,CODECS="avc1,mp4a",RESOLUTION=1920x1080,AUDIO="hi"
large.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=9,RESOLUTION=640x360
small.m3u8)",
                                   "file:all.m3u8");
  EXPECT_EQ(list.value().variant_url, "file:large.m3u8");
  EXPECT_EQ(list->sound_url, "file:sound.m3u8");
}

TEST(PlaylistText, IsRefusedIfItsSamplesAreEncrypted) {
  EXPECT_FALSE(parse_playlist("#EXTM3U\n#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"k\"\na.ts\n", kUrl).has_value());
}

class LiveList : public testing::Test {
 protected:
  using Numbers = std::vector<std::int64_t>;

  LiveList() { EXPECT_EQ(take_all(place), (Numbers{12, 13, 14})); }

  PlaylistPlace place{numbered(10, 14)};
  const Instant now{1h};
};

TEST_F(LiveList, IsNotPlayedAgainFromACachesOlderCopy) {
  place.update(now, numbered(8, 12));
  EXPECT_EQ(take_all(place), Numbers{});
  place.update(now + 2s, numbered(11, 15));
  EXPECT_EQ(take_all(place), Numbers{15});
}

TEST_F(LiveList, WhoseNumbersStayLowHasStartedAfresh) {
  place.update(now, numbered(0, 0));
  place.update(now + 6s, numbered(0, 3));
  EXPECT_EQ(take_all(place), (Numbers{0, 1, 2, 3}));
}

TEST_F(LiveList, TellsOfSegmentsThatHaveLeftIt) {
  EXPECT_TRUE(place.update(now, numbered(15, 16)));
  EXPECT_EQ(take_all(place), (Numbers{15, 16}));
  EXPECT_FALSE(place.update(now, numbered(20, 21)));
  EXPECT_TRUE(place.next()->follows_joint);
}

}  // namespace
}  // namespace holdfast
