#include "transport/http/message.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

TEST(HttpRequest, SplitsThePathFromTheQuery) {
  const HttpRequest request{.target = "/join?a=1&ticket=x.y-z&b"};
  EXPECT_EQ(request.path(), "/join");
  EXPECT_EQ(request.query("ticket"), "x.y-z");
  EXPECT_EQ(request.query("a"), "1");
  EXPECT_EQ(request.query("b"), "");
  EXPECT_EQ(request.query("tick"), "");
  EXPECT_EQ(HttpRequest{.target = "/"}.query("ticket"), "");
}

TEST(HttpRequest, DecodesEscapesAndKeepsBrokenOnesAsText) {
  EXPECT_EQ(HttpRequest{.target = "/?q=a%20b+c%2f%2F"}.query("q"), "a b c//");
  EXPECT_EQ(HttpRequest{.target = "/?q=%zz%-1%4"}.query("q"), "%zz%-1%4");
  EXPECT_EQ(HttpRequest{.target = "/?q=%"}.query("q"), "%");
}

TEST(HttpRequest, AcceptsGzipOnlyIfItIsNamedWithSomeWeight) {
  const auto accepts = [](const char* codings) {
    return HttpRequest{.headers = {{"accept-encoding", codings}}}.accepts_gzip();
  };
  for (const char* codings : {"gzip", "br, GZIP, zstd", "gzip;q=0.5", "br;q=0, gzip; q=1.0"}) {
    EXPECT_TRUE(accepts(codings)) << codings;
  }
  for (const char* codings : {"", "identity", "gzipped", "gzip;q=0", "br, gzip; q=0.000", ";=,\""}) {
    EXPECT_FALSE(accepts(codings)) << codings;
  }
}

TEST(HttpRequest, ACredentialsSchemeMayHaveAnyCase) {
  const auto token = [](const char* value) {
    return std::string(HttpRequest{.headers = {{"authorization", value}}}.credential("Bearer"));
  };
  for (const char* right : {"Bearer aB", "bearer aB", "BEARER  aB"}) EXPECT_EQ(token(right), "aB");
  for (const char* wrong : {"", "Bearer", "Bearer ", "BeareraB", "Basic aB"}) EXPECT_EQ(token(wrong), "");
}

TEST(HttpRequest, KnowsItsTagWhenThatIsWeakOrInAList) {
  const auto has = [](const char* value) {
    return HttpRequest{.headers = {{"if-none-match", value}}}.already_has(R"("a1")");
  };
  for (const char* right : {R"("a1")", R"(W/"a1")", R"("x,y", W/"a1" , "z")", "*"})
    EXPECT_TRUE(has(right)) << right;
  for (const char* wrong : {"", "a1", R"("a1)", R"("a12")", R"("x"a1"y")", R"("*")"})
    EXPECT_FALSE(has(wrong)) << wrong;
}

}  // namespace
}  // namespace holdfast
