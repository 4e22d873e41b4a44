#include "service/server/vote_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace holdfast {
namespace {

TEST(AVoter, OutlastsARestartThoughItsConsentWasALongOne) {
  const std::string folder = testing::TempDir() + "vote-" + std::to_string(getpid());
  const Instant consented_at{10s};
  for (const Duration lasts : {kConsentLife, kLongestConsent}) {
    EventLoop loop;
    VoteFile file(loop, Instant{}, folder, "relay-1");
    KeyVote vote(Instant{}, &file);
    loop.run([&](Instant now) {
      if (vote.consent(consented_at, 1, lasts)) loop.stop();
      return now + 1ms;
    });
    VoteFile next(loop, consented_at, folder, "relay-1");
    EXPECT_EQ(KeyVote(consented_at, &next).free_at(2), vote.free_at(2));
  }
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace holdfast
