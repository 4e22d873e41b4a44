#include "control/bulletin/bulletin_changes.h"

#include <gtest/gtest.h>

#include <random>

#include "control/bulletin/bulletin.h"
#include "control/bulletin/control_key.h"

namespace holdfast {
namespace {

class Changes : public testing::Test {
 protected:
  void fill(std::size_t lectures, std::size_t revocations) {
    for (std::size_t number = 0; number < lectures; ++number) {
      const std::string stream = "c" + std::to_string(number);
      OpenLecture& lecture = bulletin.lectures[lecture_id_at(stream, start)];
      lecture.booking = {.stream = stream, .title = std::to_string(random()), .from = start};
      lecture.plan.revision = random() % 1000;
    }
    revoke(revocations);
    post();
  }

  void revoke(std::size_t count) {
    std::vector<Revocation> words;
    while (words.size() < count) words.push_back({RevocationId{random()}, random() >> 13});
    bulletin.revocations.merge(Revocations(words));
  }

  void post() {
    ++bulletin.revision;
    texts.push_back(sign_bulletin(bulletin, ControlKey("secret")));
    if (texts.size() > 1) changes.add(texts.end()[-2], texts.back());
  }

  std::optional<std::string> since(std::size_t at) { return changes.since(signature_of(texts.at(at))); }

  const sys_seconds start{std::chrono::seconds(1'800'000'000)};
  std::mt19937_64 random{1};  // NOLINT(bugprone-random-generator-seed)
  Bulletin bulletin;
  std::vector<std::string> texts;
  BulletinChanges changes;
};

TEST_F(Changes, OfOneThingAreSmallInTheLargestBulletin) {
  fill(1000, 99'000);
  ASSERT_GT(texts[0].size(), 3'000'000U);
  revoke(1);
  post();
  EXPECT_LT(since(0).value().size(), 10'000U);
  bulletin.lectures.erase(std::next(bulletin.lectures.begin(), 500));
  post();
  EXPECT_LT(since(1).value().size(), 10'000U);
  EXPECT_TRUE(apply_changes(texts[0], since(0).value()) == texts.back());
}

TEST_F(Changes, BringAHostUpFromAnyOfTheLast64) {
  fill(20, 1000);
  while (texts.size() < 70) {
    revoke(random() % 3);
    post();
  }
  for (std::size_t at = 0; at < 5; ++at) EXPECT_EQ(since(at), std::nullopt) << at;
  for (std::size_t at = 5; at < 69; ++at)
    EXPECT_TRUE(apply_changes(texts[at], since(at).value()) == texts.back()) << at;
  EXPECT_EQ(changes.since(""), std::nullopt);
}

TEST_F(Changes, ThatAreDamagedOrOfAnotherTextGiveNothing) {
  fill(20, 1000);
  for (int round = 0; round < 2; ++round) {
    revoke(1);
    post();
  }
  const std::string last = since(1).value();
  EXPECT_EQ(apply_changes(texts[0], last), std::nullopt);
  EXPECT_EQ(apply_changes("", last), std::nullopt);
  for (std::size_t size = 1; size < last.size(); ++size)
    EXPECT_EQ(apply_changes(texts[1], last.substr(0, size)), std::nullopt) << size;
}

}  // namespace
}  // namespace holdfast
