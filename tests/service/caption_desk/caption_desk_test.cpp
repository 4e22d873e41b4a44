#include "service/caption_desk/caption_desk.h"

#include <gmock/gmock.h>

#include "service/access/ticket.h"
#include "service/caption_desk/caption_text.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Instant kStart{1000s};

HttpRequest post(std::string body, const std::string& header = "accept", const std::string& value = "*/*") {
  return {.method = "POST", .headers = {{header, value}}, .body = std::move(body)};
}

std::string times(int count, const std::string& text) {
  std::string all;
  while (count-- > 0) all += text;
  return all;
}

TEST(CaptionText, AFileFromWindowsGivesTheSameLines) {
  EXPECT_THAT(*split_captions("\xef\xbb\xbfone\r\n\r\n\t two \rthree\n"), ElementsAre("one", "two", "three"));
}

TEST(CaptionText, TextIsKeptAsItIs) {
  const std::string text = "<b>&amp;</b> a+b%20 שלום 👩‍🔬";
  EXPECT_THAT(*split_captions(text), ElementsAre(text));
}

TEST(CaptionText, ALongLineIsBrokenAtASpaceOrBetweenCharacters) {
  const std::string word(180, 'w');
  EXPECT_THAT(*split_captions(word), ElementsAre(word));
  EXPECT_THAT(*split_captions("a  " + word + " b"), ElementsAre("a", word, "b"));
  EXPECT_THAT(*split_captions(times(60, "語").insert(0, 1, 'a')),
              ElementsAre(times(59, "語").insert(0, 1, 'a'), "語"));
}

TEST(CaptionText, ALetterKeepsItsMarksAndItsStackedConsonant) {
  for (const std::string letter : {"ที่", "เรื่", "ស្រុ", "👩🏽‍🔬", "क्षि"}) {
    for (std::size_t shift = 0; shift < letter.size(); ++shift) {
      const std::vector<std::string> rows = *split_captions(std::string(shift, 'a') + times(25, letter));
      ASSERT_GT(rows.size(), 1U);
      for (const std::string& row : rows) EXPECT_TRUE(row.ends_with(letter)) << row;
    }
  }
}

TEST(CaptionText, EachRowReadsInTheDirectionOfItsLine) {
  const std::string right_to_left = "\xe2\x80\x8f";
  const std::string left_to_right = "\xe2\x80\x8e";
  const std::string hebrew = times(19, "שלום ") + "שלום";
  EXPECT_THAT(*split_captions(hebrew + " TCP or UDP"), ElementsAre(hebrew, right_to_left + "TCP or UDP"));
  const std::string english = times(35, "word ") + "word";
  EXPECT_THAT(*split_captions(english + " שלום it is"), ElementsAre(english, left_to_right + "שלום it is"));
  EXPECT_THAT(*split_captions("TCP أبطأ من UDP"), ElementsAre(right_to_left + "TCP أبطأ من UDP"));
  for (const std::string text : {"Say שלום", "THE WORD IS שלום", "שלום TCP or UDP", "1 + 2"})
    EXPECT_THAT(*split_captions(text), ElementsAre(text));
}

TEST(CaptionText, AQuotationTurnsNoLineAround) {
  for (const std::string text :
       {"THE GREETING IS السلام عليكم", "इसका अर्थ है السلام عليكم", "인사말은 שלום עליכם 이라고 합니다",
        "ヘブライ語の挨拶は שלום עליכם と言います。", "阿拉伯语的问候是 السلام عليكم"})
    EXPECT_THAT(*split_captions(text), ElementsAre(text));
}

TEST(CaptionText, OtherBytesAreRefusedWithTheirCause) {
  for (const char* text : {"caf\xe9", "caf\xc0\xaf", "caf\xed\xa0\x80", "caf\xf0\x9f\x91"})
    EXPECT_THAT(split_captions(text).error(), HasSubstr("not UTF-8, at byte 4"));
  EXPECT_THAT(split_captions("\xff\xfeh").error(), HasSubstr("UTF-16"));
  EXPECT_THAT(split_captions("a\x1b[2K").error(), HasSubstr("U+001B, at byte 2"));
}

TEST(CaptionDesk, OnlyTheTokenMayPost) {
  const std::string key(32, 'k');
  const std::string ticket = sign_ticket({.stream = "lecture"}, key);
  CaptionDesk desk({.signing_keys = {key}}, [] {});
  EXPECT_EQ(desk.answer(kStart, post("a")).status, 403);
  EXPECT_EQ(desk.answer(kStart, post("a", "authorization", "Bearer " + ticket)).status, 403);
  desk.reload({.signing_keys = {key}, .caption_token = "token"});
  for (const std::string& shown : {std::string(), ticket, key})
    EXPECT_EQ(desk.answer(kStart, post("a", "authorization", "Bearer " + shown)).status, 401);
  EXPECT_TRUE(desk.take_lines(kStart).empty());
  EXPECT_EQ(desk.refusals(), 5U);
  EXPECT_EQ(desk.answer(kStart, post("a", "authorization", "Bearer token")).status, 202);
}

TEST(CaptionDesk, WithNoSecretsAProgramMayPostAndAWebPageMayNot) {
  CaptionDesk desk({}, [] {});
  EXPECT_EQ(desk.answer(kStart, post("a", "origin", "https://example.com")).status, 403);
  EXPECT_EQ(desk.answer(kStart, post("a")).status, 202);
}

TEST(CaptionDesk, SizeAndRateAreLimited) {
  CaptionDesk desk({}, [] {});
  EXPECT_EQ(desk.answer(kStart, post(std::string(1001, 'a'))).status, 413);
  EXPECT_EQ(desk.answer(kStart, post(times(11, "a\n"))).status, 413);
  EXPECT_EQ(desk.answer(kStart, post(times(5, std::string(180, 'a')) + std::string(100, 'a'))).status, 202);
  for (int count = 0; count < 2; ++count) EXPECT_EQ(desk.answer(kStart, post(times(10, "a\n"))).status, 202);
  EXPECT_EQ(desk.answer(kStart + 240ms, post("a")).status, 429);
  EXPECT_EQ(desk.answer(kStart + 260ms, post("a")).status, 202);
  EXPECT_EQ(desk.take_lines(kStart).size(), 27U);
}

TEST(CaptionDesk, ARepeatedKeyIsOneLineAtAnyRelayAndSaysWhenItHasComeBack) {
  CaptionDesk desk({}, [] {});
  CaptionDesk other({}, [] {});
  const HttpRequest request = post("a", "idempotency-key", "1");
  for (CaptionDesk* each : {&desk, &desk, &other}) EXPECT_EQ(each->answer(kStart, request).status, 202);
  const std::vector<wire::CaptionLine> lines = desk.take_lines(kStart);
  ASSERT_EQ(lines.size(), 1U);
  EXPECT_EQ(other.take_lines(kStart).at(0).id, lines[0].id);
  desk.on_came_back(lines[0].id);
  EXPECT_EQ(desk.answer(kStart, request).status, 200);

  for (const HttpRequest& each : {post("a"), post("a"), post("a", "idempotency-key", "2")})
    desk.answer(kStart, each);
  EXPECT_EQ(desk.take_lines(kStart).size(), 3U);
}

TEST(CaptionDesk, APostMayNameTheOneBeforeIt) {
  CaptionDesk desk({}, [] {});
  const std::string id = desk.answer(kStart, post("a\nb", "idempotency-key", "1")).id;
  EXPECT_EQ(desk.answer(kStart, {.target = "/captions?after=x" + id, .body = "c"}).status, 400);
  EXPECT_EQ(desk.answer(kStart, {.target = "/captions?after=" + id, .body = "c"}).status, 202);
  const std::vector<wire::CaptionLine> lines = desk.take_lines(kStart);
  ASSERT_EQ(lines.size(), 3U);
  EXPECT_EQ(lines[1].after, lines[0].id);
  EXPECT_EQ(lines[2].after, lines[1].id);
}

TEST(CaptionDesk, APostThatMayBeARepeatFollowsNoLineThatItDoesNotName) {
  CaptionDesk desk({}, [] {});
  desk.answer(kStart, post("a", "idempotency-key", "1"));
  const wire::CaptionLine line = desk.take_lines(kStart).at(0);
  EXPECT_EQ(line.after, line.id);
}

TEST(CaptionDesk, APostWithNoKeyIsAnsweredOnlyOnceItIsSafe) {
  CaptionDesk desk({}, [] {});
  const std::uint64_t safe = desk.answer(kStart, post("a")).awaited;
  const std::uint64_t lost = desk.answer(kStart, post("b")).awaited;
  ASSERT_NE(safe, 0U);
  EXPECT_EQ(desk.answer_again(kStart + 9s, safe).awaited, safe);
  desk.on_came_back(desk.take_lines(kStart).at(0).id);
  const CaptionDesk::Answer answer = desk.answer_again(kStart + 9s, safe);
  EXPECT_EQ(answer.status, 202);
  EXPECT_EQ(answer.awaited, 0U);
  EXPECT_EQ(desk.answer_again(kStart + 11s, lost).status, 504);
}

TEST(CaptionDesk, APostThatIsOvertakenIsRefusedWholeAndHoldsUpNoOther) {
  CaptionDesk desk({}, [] {});
  const HttpRequest request = post("a\nb", "idempotency-key", "1");
  const std::uint64_t last = std::stoull(desk.answer(kStart, request).id, nullptr, 16);
  EXPECT_TRUE(desk.take_lines(kStart, [&](std::uint64_t line, Duration) { return line == last; }).empty());
  EXPECT_EQ(desk.answer(kStart, request).status, 409);
  EXPECT_EQ(desk.answer(kStart + 11s, post("c")).status, 202);
}

TEST(CaptionDesk, ARelayWhoseLinesDoNotComeBackSaysSo) {
  CaptionDesk desk({}, [] {});
  desk.answer(kStart, post("a"));
  EXPECT_EQ(desk.answer(kStart + 11s, post("b")).status, 503);
  desk.on_came_back(desk.take_lines(kStart).at(0).id);
  EXPECT_EQ(desk.answer(kStart + 11s, post("b")).status, 202);
}

TEST(ARoomsCaptions, EndOnTheDot) {
  CaptionDesk desk({}, [] {});
  desk.set_end(kStart);
  EXPECT_THAT(desk.answer(kStart - 1us, post("Of this class.")).error, "");
  EXPECT_THAT(desk.answer(kStart, post("Of the next.")).error, HasSubstr("has ended"));
}

}  // namespace
}  // namespace holdfast
