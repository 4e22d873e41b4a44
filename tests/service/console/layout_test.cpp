#include "service/console/layout.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "service/config/voters.h"

namespace holdfast {
namespace {

using testing::AllOf;
using testing::HasSubstr;

// Each letter is a site, and a dash is none. Relays are numbered from 1.
std::string judge(std::string_view relay_sites, std::vector<std::uint32_t> voters = {},
                  std::string_view encoder_sites = "--") {
  const auto site = [](char letter) { return std::string(letter == '-' ? 0 : 1, letter); };
  EncoderSettings settings;
  for (const char letter : relay_sites)
    settings.relays.push_back({static_cast<std::uint32_t>(settings.relays.size() + 1), site(letter)});
  settings.voters = voters.empty() ? spread_voters(settings.relays) : std::move(voters);
  std::vector<EncoderSettings> encoders;
  for (const char letter : encoder_sites) encoders.emplace_back(settings).site = site(letter);
  return layout_warning(encoders).value_or("fit");
}

TEST(Layout, TwoSitesNeedAVoterAtAThird) {
  EXPECT_THAT(judge("aaaabbbb"), AllOf(HasSubstr("site \"a\""), HasSubstr("3 of the 5 voters"),
                                       HasSubstr("max_viewers = 0 at a third site")));
  EXPECT_THAT(judge("aabb"), HasSubstr("2 of the 4 voters"));
  EXPECT_EQ(judge("aaaabbbbc"), "fit");
}

TEST(Layout, VotersThatAreBadlyChosenGetABetterList) {
  EXPECT_THAT(judge("aaaabbbbc", {1, 2, 3, 4, 5}), HasSubstr("set fleet.voters = [1, 2, 5, 6, 9]"));
  EXPECT_THAT(judge("aaaabc"), HasSubstr("set fleet.voters = [1, 5, 6]"));
  EXPECT_EQ(judge("aaaabc", {1, 5, 6}), "fit");
}

TEST(Layout, RelaysWithNoSiteFailOneAtATime) {
  EXPECT_THAT(judge("--"), HasSubstr("loss of relay 1 with an encoder"));
  EXPECT_EQ(judge("---"), "fit");
}

TEST(Layout, TheEncodersSitesCount) {
  EXPECT_THAT(judge("abc", {}, "aa"), HasSubstr("both encoders are there"));
  EXPECT_EQ(judge("ccccc", {}, "ab"), "fit");
  EXPECT_EQ(judge("aa", {}, "a"), "fit") << "a lone encoder needs no votes";
}

}  // namespace
}  // namespace holdfast
