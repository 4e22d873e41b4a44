#include "core/relay/admission/signposts.h"

#include <gtest/gtest.h>

#include <set>

#include "core/relay/admission/policy.h"

namespace holdfast {
namespace {

class SignpostsTest : public testing::Test {
 protected:
  void list(const std::string& site, std::uint16_t from_root_ms, int count) {
    for (int each = 0; each < count; ++each) {
      const RelayId relay{static_cast<std::uint32_t>(rows.size() + 1)};
      map.add({relay, locate(site, {}).site, site});
      rows.push_back({.relay = relay, .free_seats = 50, .from_root_ms = from_root_ms});
    }
    map.read({}, {}, {.until = kRoot, .rows = rows});
  }

  std::string sites_offered(const std::string& site, Duration from_root) {
    map.move_to(locate(site, from_root));
    std::string sites;
    for (const wire::Offer& offer : signposts.to_room(3)) sites += offer.contact;
    return sites;
  }

  FleetMap map;
  std::vector<wire::MapRow> rows;
  Signposts signposts{map, RelayId{}, Random(1)};
};

TEST_F(SignpostsTest, OffersTheOwnSiteFirstAndOneFarRelayLast) {
  list("a", 2, 50);
  list("z", 160, 3);
  EXPECT_EQ(sites_offered("z", 160ms), "zza");
  EXPECT_EQ(sites_offered("a", 2ms), "aaz");
}

TEST_F(SignpostsTest, AnotherSiteIsNearIfTheDetourIsShort) {
  list("b", 5, 2);
  list("z", 160, 50);
  EXPECT_EQ(sites_offered("a", 2ms), "bbz");
}

TEST_F(SignpostsTest, OffersFarRelaysWhenNoNearOneHasRoom) {
  list("a", 2, 4);
  EXPECT_EQ(sites_offered("z", 160ms), "aaa");
}

TEST_F(SignpostsTest, NameTheOneRelayOfAThousandThatHasASeatForANewcomer) {
  list("a", 2, 1000);
  rows[776].open_seats = 1;
  map.chart(rows);
  const std::vector<wire::Offer> offers = signposts.to_room(3, &wire::MapRow::open_seats);
  ASSERT_EQ(offers.size(), 1U);
  EXPECT_EQ(offers[0].relay, rows[776].relay);
}

TEST_F(SignpostsTest, TellAViewerOfEveryRelayThatItHasRoomForAndThenStop) {
  for (const int more : {40, 960}) {
    list("a", 2, more);
    std::set<RelayId> known;
    std::size_t told = 0;
    for (int sheets = 0; sheets < 64; ++sheets) {
      for (const wire::Offer& offer : signposts.sheet(ViewerId{7}, told)) known.insert(offer.relay);
    }
    EXPECT_EQ(known.size(), std::min(rows.size(), wire::kRelaysOfAViewer));
    EXPECT_TRUE(signposts.sheet(ViewerId{7}, told).empty());
  }
}

TEST(SharesOfOwedSeats, AddUpExactlyAndStayWhenNewcomersTakeTheRest) {
  Random random(1);
  for (int round = 0; round < 500; ++round) {
    std::vector<wire::MapRow> rows(1 + random.below(12));
    std::uint32_t free_seats = 0;
    for (std::uint32_t at = 0; at < rows.size(); ++at) {
      rows[at] = {.relay = RelayId{at}, .free_seats = static_cast<std::uint32_t>(random.below(9))};
      free_seats += rows[at].free_seats;
    }
    const auto owed = static_cast<std::uint32_t>(random.below(60));
    std::vector<wire::MapRow> later = rows;
    std::uint32_t held = 0;
    for (wire::MapRow& row : later)
      held += row.free_seats = share_of_owed(rows, row.relay, row.free_seats, owed);
    ASSERT_EQ(held, std::min(owed, free_seats));
    for (const wire::MapRow& row : rows)
      ASSERT_EQ(share_of_owed(later, row.relay, row.free_seats, owed), later[raw(row.relay)].free_seats);
  }
}

}  // namespace
}  // namespace holdfast
