#include "server/log.h"

#include <gtest/gtest.h>

#include <cmath>

namespace holdfast {
namespace {

TEST(Field, TextCannotLeaveItsStringOrItsLine) {
  EXPECT_EQ(Field("site", "a\"}\n\x1b[2J\\").json(), R"("site":"a\"}\n\u001b[2J\\")");
}

TEST(Field, BytesThatAreNotUtf8AreReplaced) {
  EXPECT_EQ(Field("site", "caf\xe9").json(), R"("site":"caf\ufffd")");
}

TEST(Field, NumbersAreShortAndAlwaysJson) {
  EXPECT_EQ(Field("id", 4'294'967'294U).json(), R"("id":4294967294)");
  EXPECT_EQ(Field("loss", 1.0 / 3).json(), R"("loss":0.333)");
  EXPECT_EQ(Field("loss", std::nan("")).json(), R"("loss":null)");
}

}  // namespace
}  // namespace holdfast
