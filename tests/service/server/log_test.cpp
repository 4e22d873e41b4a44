#include "service/server/log.h"

#include <gtest/gtest.h>

#include <cmath>

namespace holdfast {
namespace {

TEST(LogField, TextCannotLeaveItsStringOrItsLine) {
  EXPECT_EQ(LogField("site", "a\"}\n\x1b[2J\\").json(), R"("site":"a\"}\n\u001b[2J\\")");
}

TEST(LogField, BytesThatAreNotUtf8AreReplaced) {
  EXPECT_EQ(LogField("site", "caf\xe9").json(), R"("site":"caf\ufffd")");
}

TEST(LogField, NumbersAreShortAndAlwaysJson) {
  EXPECT_EQ(LogField("id", 4'294'967'294U).json(), R"("id":4294967294)");
  EXPECT_EQ(LogField("loss", 1.0 / 3).json(), R"("loss":0.333)");
  EXPECT_EQ(LogField("loss", std::nan("")).json(), R"("loss":null)");
}

}  // namespace
}  // namespace holdfast
