// Runs that break a promise, and that the checker still lets pass.
#include "kits/known_kit/known_issue.h"
#include "script.h"

namespace holdfast {
namespace {

class Excuses : public testing::Test, public Script {};

TEST_F(Excuses, NoKeyIsSentOncePicturesAreBackAfterALongBlock) {
  fault(FaultKind::kOutage, FaultTarget::kViewer, 0, 5s, 7s);
  freeze(150, 2100ms);
  EXPECT_EQ(judge().violations(Rule::kKeySent), 0U);
  make_join_key(257);
  send_join_key(kRelay0, 257);
  const KnownIssue issue("kind-checker", "kKeySent");
  EXPECT_EQ(judge().violations(Rule::kKeySent), 1U);
}

TEST_F(Excuses, ARefusalThatNoRelayGaveIsNoAnswer) {
  start.refusals_optional = true;
  freeze(150, 20s);
  EXPECT_NE(judge().violations(Rule::kStuck), 0U);
  add(kViewers, 6s, {.kind = EventKind::kRefused, .viewer = kAnn, .count = 2});
  const KnownIssue issue("kind-checker", "kStuck");
  EXPECT_NE(judge().violations(Rule::kStuck), 0U);
}

}  // namespace
}  // namespace holdfast
