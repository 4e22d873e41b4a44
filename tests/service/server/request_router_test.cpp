#include "service/relay_server/request_router.h"

#include <gtest/gtest.h>

#include <boost/beast/zlib/inflate_stream.hpp>
#include <nlohmann/json.hpp>

#include "core/wire/lecture_id.h"
#include "service/relay_server/switchboard.h"

namespace holdfast {
namespace {

using nlohmann::json;

const ServerClock kClock;

HttpRequest get(std::string target) {
  return {.method = "GET", .target = std::move(target)};
}

int watch_from(RequestRouter& router, const std::string& origin) {
  return router.watch({.target = "/watch", .headers = {{"origin", origin}}}).response.status;
}

std::string gunzip(std::string_view packed) {
  constexpr std::size_t kHeaderBytes = 10;
  EXPECT_TRUE(packed.starts_with("\x1f\x8b"));
  packed.remove_prefix(kHeaderBytes);
  std::string plain(1 << 20, 0);
  boost::beast::zlib::z_params io{.next_in = packed.data(),
                                  .avail_in = packed.size(),
                                  .next_out = plain.data(),
                                  .avail_out = plain.size()};
  boost::system::error_code error;
  boost::beast::zlib::inflate_stream().write(io, boost::beast::zlib::Flush::finish, error);
  return plain.substr(0, io.total_out);
}

TEST(RequestRouter, JoinGivesTheStreamAndTheContacts) {
  RequestRouter router({.server = {.stream = "a \"b\""}}, kClock);
  router.set_contacts({"home:1", "other:2#hash"});
  json answer = json::parse(router.answer(get("/join")).body);
  EXPECT_NEAR(answer["time"].get<double>(), std::time(nullptr), 60);
  answer.erase("time");
  EXPECT_EQ(answer, (json{{"version", kProtocolVersion},
                          {"fleet_protocol", kFleetProtocolVersion},
                          {"stream", "a \"b\""},
                          {"lecture", format_lecture_id(first_lecture_of("a \"b\""))},
                          {"contacts", {"home:1", "other:2#hash"}}}));
}

TEST(RequestRouter, LetsAPageIntoNoOtherLectureThanItsOwn) {
  RequestRouter router({}, kClock);
  const LectureId second = next_lecture(first_lecture_of("lecture"));
  const std::string query = "?tab=00000000000000ff&lecture=" + format_lecture_id(second);
  const auto expect_status = [&](int status) {
    EXPECT_EQ(router.answer(get("/join" + query)).status, status);
    EXPECT_EQ(router.watch(get("/watch" + query)).response.status, status);
  };
  expect_status(503);
  router.set_lecture({.id = second});
  expect_status(200);
  EXPECT_EQ(router.watch(get("/watch" + query)).lecture, second);
  EXPECT_EQ(router.watch(get("/watch" + query)).tab, TabKey{255});
  router.set_lecture({.id = next_lecture(second), .last_end = 1000});
  expect_status(410);
  EXPECT_EQ(router.answer(get("/join" + query + "&since=1000")).status, 410);
  EXPECT_EQ(router.answer(get("/join" + query + "&since=1001")).status, 200) << "it came after that lecture";
  EXPECT_EQ(router.watch(get("/watch" + query + "&since=1001")).response.status, 410);
}

TEST(Switchboard, TellsNewcomersWhileTheRelayIsBusy) {
  Switchboard switchboard;
  switchboard.connect({std::make_shared<RequestRouter>(RelaySettings(), kClock)});
  const auto is_busy = [&] {
    return json::parse(switchboard.answer(get("/join")).body).value("busy", false);
  };
  EXPECT_FALSE(is_busy());
  switchboard.say_busy(monotonic_now() + 1h);
  EXPECT_TRUE(is_busy());
  switchboard.say_busy(monotonic_now());
  EXPECT_FALSE(is_busy());
}

TEST(Switchboard, CallsNoCaptionTokenWrongBeforeItHasABulletin) {
  RelaySettings settings;
  settings.access.caption_token = "the front desk's, which no captioner has";
  Switchboard switchboard;
  const auto front = std::make_shared<RequestRouter>(settings, kClock);
  switchboard.connect({front, std::make_shared<Bulletin>()});
  const HttpRequest line{
      .method = "POST", .target = "/captions", .headers = {{"authorization", "Bearer good"}}};
  EXPECT_EQ(switchboard.answer(line).status, 503);
  switchboard.connect({front, std::make_shared<Bulletin>(Bulletin{.revision = 1})});
  switchboard.hold_viewers(true);
  EXPECT_EQ(switchboard.answer(line).status, 503) << "its disk may be old";
  switchboard.hold_viewers(false);
  EXPECT_EQ(switchboard.answer(line).status, 401);
}

TEST(RequestRouter, ServesThePageOnceAndThenSaysThatItIsUnchanged) {
  RequestRouter router({}, kClock);
  HttpRequest request = get("/?ticket=x");
  const HttpResponse page = router.answer(request);
  EXPECT_EQ(page.status, 200);
  EXPECT_TRUE(page.content_type.starts_with("text/html"));
  request.headers["if-none-match"] = page.headers.at("ETag");
  EXPECT_EQ(router.answer(request).status, 304);
}

TEST(RequestRouter, CompressesEachFileForThoseWhoAcceptIt) {
  RequestRouter router({}, kClock);
  for (const char* path : {"/", "/player.css", "/icon.svg", "/player.js", "/worker.js", "/viewer.wasm"}) {
    HttpRequest request = get(path);
    const HttpResponse plain = router.answer(request);
    EXPECT_FALSE(plain.headers.contains("Content-Encoding")) << path;
    EXPECT_EQ(plain.headers.at("Vary"), "Accept-Encoding");
    request.headers = {{"accept-encoding", "gzip, br"}, {"if-none-match", plain.headers.at("ETag")}};
    const HttpResponse packed = router.answer(request);
    ASSERT_EQ(packed.status, 200) << path;
    EXPECT_EQ(packed.headers.at("Content-Encoding"), "gzip");
    EXPECT_EQ(packed.content_type, plain.content_type);
    EXPECT_LT(packed.file.size(), plain.file.size()) << path;
    EXPECT_TRUE(gunzip(std::string(packed.file)) == plain.file) << path;
  }
}

TEST(RequestRouter, MendsALinkWhoseHashWasEscaped) {
  RequestRouter router({}, kClock);
  for (const char* target : {"/%23ticket=a.b-c%0D%0A", "/%23ticket%3Da.b-c%0D%0A"}) {
    const HttpResponse response = router.answer(get(target));
    EXPECT_EQ(response.status, 302);
    EXPECT_EQ(response.headers.at("Location"), "./#ticket=a.b-c%0D%0A");
  }
}

TEST(RequestRouter, OffersNoAdminPageAndNoFile) {
  RequestRouter router({}, kClock);
  for (const char* target : {"/metrics", "/status", "/drain", "/../CMakeLists.txt", "//etc/passwd"}) {
    EXPECT_EQ(router.answer(get(target)).status, 404) << target;
    EXPECT_EQ(router.watch(get(target)).response.status, 404) << target;
  }
  EXPECT_EQ(router.answer({.method = "POST", .target = "/drain"}).status, 405);
}

TEST(RequestRouter, WithoutTicketsOnlyPagesOfThisMachineMayWatch) {
  RequestRouter router({.advertise = "relay.example"}, kClock);
  for (const char* origin :
       {"", "http://localhost:80", "http://127.0.0.1:4433", "http://[::1]:1", "https://relay.example"}) {
    EXPECT_EQ(watch_from(router, origin), 200) << origin;
  }
  for (const char* origin :
       {"null", "https://site.example", "http://localhost.example", "http://127.0.0.1.example:80"}) {
    EXPECT_EQ(watch_from(router, origin), 403) << origin;
  }
}

TEST(RequestRouter, WithKeysJoinAndWatchNeedATicketAndThePageDoesNot) {
  RequestRouter router({.access = {.signing_keys = {std::string(43, 'k')}}}, kClock);
  EXPECT_EQ(router.answer(get("/")).status, 200);
  EXPECT_EQ(router.answer(get("/join")).status, 401);
  EXPECT_EQ(watch_from(router, "https://site.example"), 401);
  const HttpResponse forged = router.answer(get("/join?ticket=a.b.c"));
  EXPECT_EQ(forged.status, 403);
  EXPECT_FALSE(json::parse(forged.body).contains("contacts"));
  EXPECT_EQ(router.watch(get("/watch?ticket=a.b.c")).response.status, 403);
}

TEST(RequestRouter, GivesNoPageThatWouldSendItsTicketInTheClear) {
  const ServerClock clock;
  RelaySettings settings{.access = {.signing_keys = {std::string(32, 'k')}}, .listen = "0.0.0.0:80"};
  const auto status = [&](const decltype(HttpRequest::headers)& headers) {
    return RequestRouter(settings, clock).answer({.method = "GET", .target = "/", .headers = headers}).status;
  };
  EXPECT_EQ(status({{"host", "relay.example.edu"}}), 403);
  EXPECT_EQ(status({{"host", "localhost:80"}}), 200);
  EXPECT_EQ(status({{"host", "relay.example.edu"}, {"x-forwarded-proto", "https"}}), 200);
  settings.certificate = "chain.pem";
  EXPECT_EQ(status({{"host", "relay.example.edu"}}), 200);
}

}  // namespace
}  // namespace holdfast
