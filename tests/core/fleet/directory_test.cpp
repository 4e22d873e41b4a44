#include "core/fleet/directory.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

class DirectoryTest : public testing::Test {
 protected:
  void list(const std::string& site, Duration from_root, int count) {
    for (int each = 0; each < count; ++each) {
      directory.add(Instant{}, {RelayId{++relays}, 50, site, locate(site, from_root)});
    }
  }

  std::string sites_offered(const std::string& site, Duration from_root) {
    std::string sites;
    for (const wire::Offer& offer : directory.pick(3, RelayId{}, locate(site, from_root)))
      sites += offer.contact;
    return sites;
  }

  Directory directory{Random(1)};
  std::uint32_t relays = 0;
};

TEST_F(DirectoryTest, OffersTheOwnSiteFirstAndOneFarRelayLast) {
  list("a", 2ms, 50);
  list("z", 160ms, 3);
  EXPECT_EQ(sites_offered("z", 160ms), "zza");
  EXPECT_EQ(sites_offered("a", 2ms), "aaz");
}

TEST_F(DirectoryTest, AnotherSiteIsNearIfTheDetourIsShort) {
  list("b", 5ms, 2);
  list("z", 160ms, 50);
  EXPECT_EQ(sites_offered("a", 2ms), "bbz");
}

TEST_F(DirectoryTest, OffersFarRelaysWhenNoNearOneHasRoom) {
  list("a", 2ms, 4);
  EXPECT_EQ(sites_offered("z", 160ms), "aaa");
}

}  // namespace
}  // namespace holdfast
