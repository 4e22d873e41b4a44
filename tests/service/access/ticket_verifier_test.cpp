#include "service/access/ticket_verifier.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "core/wire/lecture_id.h"
#include "kits/known_kit/known_issue.h"
#include "platform.h"
#include "service/access/secrets.h"

namespace holdfast {
namespace {

using namespace std::chrono_literals;
using enum TicketFault;
using nlohmann::json;

constexpr std::chrono::sys_seconds kNow{1'800'000'000s};

class TicketVerifierTest : public testing::Test {
 protected:
  TicketVerifierTest() {
    settings.access.signing_keys = {key};
    settings.access.platform_issuer = "https://lms.example.edu";
    settings.access.platform_audience = "physics-101";
  }

  ~TicketVerifierTest() override { std::filesystem::remove(key_file); }

  [[nodiscard]] std::string link(const std::string& holder = "") const {
    return sign_ticket({.stream = "lecture", .holder = holder, .expires = kNow + 1h}, key);
  }

  // The join endpoint and the connection must agree.
  TicketFault judge(const std::string& ticket, WallTime now = kNow) const {
    TicketVerifier verifier(settings);
    const TicketFault fault = verifier.join(now, lecture, ticket).fault;
    EXPECT_EQ(verifier.connect(now, lecture, ticket).fault, fault);
    EXPECT_EQ(verifier.refusals(fault), fault == kNone ? 0 : 2);
    return fault;
  }

  void trust(const std::string& text, const std::string& extension) {
    std::filesystem::remove(key_file);
    key_file = testing::TempDir() + make_secret() + extension;
    std::ofstream(key_file) << text;
    settings.access.platform_public_keys = {key_file};
  }

  const std::string key = make_secret();
  CurrentLecture lecture{first_lecture_of("lecture")};
  std::string key_file;
  RelaySettings settings;
  json claims{{"iss", "https://lms.example.edu"},
              {"aud", "physics-101"},
              {"sub", "student-7"},
              {"exp", (kNow + 5min).time_since_epoch().count()}};
};

TEST_F(TicketVerifierTest, NoPassOutlivesItsLecture) {
  const std::string secret = make_secret();
  settings.access.platform_secrets = {secret};
  const std::vector passes{
      TicketVerifier(settings).join(kNow, lecture, link()).pass,
      TicketVerifier(settings).join(kNow, lecture, platform::sign_hmac(claims, secret)).pass};
  for (const std::string& pass : passes) EXPECT_EQ(judge(pass, kNow + 2h), kNone);
  lecture = {next_lecture(lecture.id), kNow};
  for (const std::string& pass : passes) EXPECT_EQ(judge(pass), kEnded);
  EXPECT_EQ(judge(link()), kNone) << "a course link is for the next lecture too";
}

TEST_F(TicketVerifierTest, APassThatWasGivenBetweenLecturesIsForTheOneThatFollows) {
  const std::string one =
      sign_ticket({.stream = "lecture", .expires = kNow + 1h, .lecture = lecture.id}, key);
  const std::string of_one = TicketVerifier(settings).join(kNow, lecture, one).pass;
  const std::string pass = TicketVerifier(settings).join(kNow, lecture, link()).pass;
  lecture = {next_lecture(lecture.id), kNow - 1s};
  EXPECT_EQ(judge(pass, kNow + 2h), kNone);
  EXPECT_EQ(judge(of_one), kEnded);
  lecture = {next_lecture(lecture.id), kNow + 2h};
  EXPECT_EQ(judge(pass, kNow + 2h), kEnded);
}

TEST_F(TicketVerifierTest, AnEarlyStudentsPassNeedsNoWordOfTheLastLecture) {
  const CurrentLecture awaited{.id = next_lecture(lecture.id),
                               .last_end = kNow - 10min,
                               .began = std::chrono::sys_seconds::max(),
                               .arrival = kNow - 10min + 1s};
  const auto pass_of_link_from = [&](std::chrono::sys_seconds made) {
    const Ticket ticket{.stream = "lecture", .expires = kNow + 5min, .given_at = made};
    return TicketVerifier(settings).join(kNow, awaited, sign_ticket(ticket, key)).pass;
  };
  lecture = {.id = awaited.id, .began = kNow + 15min};
  EXPECT_EQ(judge(pass_of_link_from(kNow), kNow + 1h), kNone);
  EXPECT_EQ(judge(pass_of_link_from(kNow - 1h), kNow + 1h), kExpired);
}

TEST_F(TicketVerifierTest, NoTicketForOneLectureOpensThatOfANewCount) {
  const KnownIssue issue("undated-link", "undated");
  settings.access.platform_secrets = {make_secret()};
  lecture.counted_since = kNow - 1min;
  claims["lecture"] = format_lecture_id(lecture.id);
  claims["iat"] = (kNow - 1h).time_since_epoch().count();
  EXPECT_EQ(judge(platform::sign_hmac(claims, settings.access.platform_secrets[0])), kEnded);
  const Ticket undated{.stream = "lecture", .expires = kNow + 1h, .lecture = lecture.id};
  EXPECT_EQ(judge(sign_ticket(undated, key)), kEnded);
}

TEST_F(TicketVerifierTest, AnUndatedLinkOpensALaterLectureOnlyOfAnUndatedCount) {
  lecture.id = next_lecture(lecture.id);
  const std::string undated =
      sign_ticket({.stream = "lecture", .expires = kNow + 1h, .lecture = lecture.id}, key);
  EXPECT_EQ(judge(undated), kNone);
  lecture.counted_since = kNow - 1min;
  EXPECT_EQ(judge(undated), kEnded);
}

TEST_F(TicketVerifierTest, APassFromALastOutageOfTheSourceOpensNoLaterLecture) {
  lecture.clock_ahead = -25s;
  const std::string pass = TicketVerifier(settings).join(kNow, lecture, link()).pass;
  lecture = {next_lecture(lecture.id), kNow + 10s};
  EXPECT_EQ(judge(pass, kNow + 1min), kEnded);
  lecture.last_end -= 25s;
  EXPECT_EQ(judge(pass, kNow + 1min), kEnded) << "by a slow clock";
  lecture.began = kNow + 61min;
  EXPECT_NE(judge(pass, kNow + 2h), kNone);
}

TEST_F(TicketVerifierTest, AStudentWhoComesEarlyFromAPlatformGetsAPassToWaitWith) {
  const std::string secret = make_secret();
  settings.access.platform_secrets = {secret};
  claims["stream"] = "lecture";
  EXPECT_EQ(TicketVerifier(settings).come_early(kNow, link()).pass, "");
  const std::string early =
      TicketVerifier(settings).come_early(kNow, platform::sign_hmac(claims, secret)).pass;
  EXPECT_EQ(TicketVerifier(settings).come_early(kNow + 1h, early).pass, "");
  lecture = {next_lecture(lecture.id)};
  const std::string pass = TicketVerifier(settings).join(kNow + 1h, lecture, early).pass;
  for (const std::string& each : {early, pass}) {
    EXPECT_EQ(judge(each, kNow + 4h), kNone);
    EXPECT_EQ(judge(each, kNow + 4h + 1min), kExpired);
  }
  lecture = {next_lecture(lecture.id)};
  EXPECT_EQ(judge(pass, kNow + 2h), kEnded);
}

TEST_F(TicketVerifierTest, ATokenForTheNextLectureGetsItsPassWhileThisOneIsOn) {
  const std::string secret = make_secret();
  settings.access.platform_secrets = {secret};
  claims["lecture"] = format_lecture_id(next_lecture(lecture.id));
  const std::string pass =
      TicketVerifier(settings).join(kNow, lecture, platform::sign_hmac(claims, secret)).pass;
  for (const TicketFault fault : {kNotYetValid, kNone, kEnded}) {
    EXPECT_EQ(judge(pass, kNow + 1h), fault);
    lecture = {next_lecture(lecture.id), kNow - 1s};
  }
}

TEST_F(TicketVerifierTest, ALinkForOneLectureWorksNeitherBeforeNorAfterIt) {
  const std::string one =
      sign_ticket({.stream = "lecture", .expires = kNow + 99h, .lecture = next_lecture(lecture.id)}, key);
  for (const TicketFault fault : {kNotYetValid, kNone, kEnded}) {
    EXPECT_EQ(judge(one), fault);
    lecture = {next_lecture(lecture.id), kNow};
  }
}

// As release 0.5.0 signed them.
TEST_F(TicketVerifierTest, AnOldLinkGoesOnWorkingAndAnOldPassEndsWithTheFirstLecture) {
  settings.access.signing_keys = {"0123456789abcdef0123456789abcdef"};
  const std::string old_link =
      "eyJhbGciOiJIUzI1NiIsInR5cCI6IkpXVCJ9.eyJleHAiOjE4MDk3ODExMDUsInN0cmVhbSI6ImxlY3R1cmUifQ."
      "1Q50E9W5osMfJU6Q4GIq-23QMwRxpCTRaJW62AQHga4";
  const std::string old_pass =
      "eyJhbGciOiJIUzI1NiIsInR5cCI6IkpXVCJ9."
      "eyJleHAiOjE4MDAwMTc5MDcsInBhc3MiOnRydWUsInN0cmVhbSI6ImxlY3R1cmUifQ.jwe_t7hZWwx0KdRnlh8ZQyLUR4O-"
      "aRJ744DVpiyN8jc";
  EXPECT_EQ(judge(old_link), kNone);
  EXPECT_EQ(judge(old_pass), kNone);
  lecture = {next_lecture(lecture.id), kNow};
  EXPECT_EQ(judge(old_link), kNone);
  EXPECT_EQ(judge(old_pass), kEnded);
}

TEST_F(TicketVerifierTest, LetsEveryoneInWithoutKeys) {
  settings.access = {};
  EXPECT_EQ(judge(""), kNone);
  EXPECT_EQ(TicketVerifier(settings).join(kNow, lecture, "").pass, "");
}

TEST_F(TicketVerifierTest, AdmitsACourseLink) {
  EXPECT_EQ(judge(link()), kNone);
}

TEST_F(TicketVerifierTest, RefusesNoTicket) {
  EXPECT_EQ(judge(""), kMissing);
  EXPECT_EQ(http_status(kMissing), 401);
}

TEST_F(TicketVerifierTest, RefusesOutsideTheTicketsTime) {
  EXPECT_EQ(judge(link(), kNow + 1h + 30s), kNone);
  EXPECT_EQ(judge(link(), kNow + 1h + 31s), kExpired);
  EXPECT_EQ(judge(sign_ticket({.stream = "lecture", .starts = kNow + 1h, .expires = kNow + 2h}, key)),
            kNotYetValid);
}

TEST_F(TicketVerifierTest, RefusesAnotherStream) {
  settings.server.stream = "seminar";
  EXPECT_EQ(judge(link()), kWrongStream);
  EXPECT_EQ(judge(platform::sign_hmac(claims, key)), kWrongStream);
}

TEST_F(TicketVerifierTest, RefusesForgeries) {
  claims["stream"] = "lecture";
  const std::string real = link();
  EXPECT_EQ(judge(platform::sign_hmac(claims, key)), kNone);
  EXPECT_EQ(judge(platform::sign_hmac(claims, make_secret())), kForged);
  EXPECT_EQ(judge(platform::signed_part("HS256", claims) + real.substr(real.rfind('.'))), kForged);
  EXPECT_EQ(judge(platform::signed_part("HS256", claims) + '.'), kMalformed);
  EXPECT_EQ(judge(platform::signed_part("none", claims) + '.'), kForged);
}

TEST_F(TicketVerifierTest, AsksToCopyAgainALinkThatWasCutShortOrAddedTo) {
  const platform::KeyPair rsa(true);
  const platform::KeyPair curve(false);
  trust(rsa.pem() + curve.pem(), ".pem");
  for (const std::string& real : {link(), rsa.sign(claims), curve.sign(claims)}) {
    ASSERT_EQ(judge(real), kNone);
    for (std::size_t size = 1; size < real.size(); ++size) {
      EXPECT_EQ(judge(real.substr(0, size)), kMalformed) << size;
    }
    for (const char* tail : {".", ",", ").", ">", "Regards", "%20"})
      EXPECT_EQ(judge(real + tail), kMalformed);
  }
  EXPECT_THAT(explain(kMalformed), testing::HasSubstr("copy the link again"));
  EXPECT_EQ(judge(link(std::string(kMaxTicketBytes, 'x'))), kMalformed);
}

TEST_F(TicketVerifierTest, KeysOverlapUntilOneIsRetired) {
  TicketVerifier verifier(settings);
  const std::string newer = make_secret();
  const std::string new_link = sign_ticket({.stream = "lecture", .expires = kNow + 1h}, newer);
  settings.access.signing_keys = {newer, key};
  verifier.reload(Keyring(settings.access));
  const std::string old_pass = verifier.join(kNow, lecture, link()).pass;
  EXPECT_EQ(verifier.connect(kNow, lecture, old_pass).fault, kNone);
  EXPECT_EQ(verifier.connect(kNow, lecture, new_link).fault, kNone);

  settings.access.signing_keys = {newer};
  verifier.reload(Keyring(settings.access));
  EXPECT_EQ(verifier.connect(kNow, lecture, link()).fault, kForged);
  EXPECT_EQ(verifier.connect(kNow, lecture, old_pass).fault, kForged);
  EXPECT_EQ(verifier.connect(kNow, lecture, new_link).fault, kNone);
}

TEST_F(TicketVerifierTest, APassOutlivesItsLinkAtAnyRelayButIsNeverExtended) {
  const std::string pass = TicketVerifier(settings).join(kNow, lecture, link()).pass;
  EXPECT_EQ(judge(link(), kNow + 3h), kExpired);
  EXPECT_EQ(judge(pass, kNow + 3h), kNone);
  EXPECT_EQ(judge(TicketVerifier(settings).join(kNow + 3h, lecture, pass).pass, kNow + 5h), kExpired);
}

TEST_F(TicketVerifierTest, CapsAPersonalTicketAndItsPassesTogether) {
  TicketVerifier verifier(settings);
  const std::string pass = verifier.join(kNow, lecture, link("student-7")).pass;
  std::vector<TicketHold> holds;
  for (std::uint32_t i = 0; i < settings.access.max_devices * kConnectionsPerDevice; ++i) {
    const ConnectDecision decision = verifier.connect(kNow, lecture, i % 2 == 0 ? pass : link("student-7"));
    ASSERT_EQ(decision.fault, kNone);
    holds.push_back(decision.hold);
  }
  verifier.reload(Keyring(settings.access));
  EXPECT_EQ(verifier.connect(kNow, lecture, pass).fault, kTooManyConnections);
  EXPECT_EQ(verifier.join(kNow, lecture, pass).fault, kTooManyConnections);
  EXPECT_EQ(verifier.connect(kNow, lecture, link("student-8")).fault, kNone);
  holds.pop_back();
  EXPECT_EQ(verifier.connect(kNow, lecture, pass).fault, kNone);
}

TEST_F(TicketVerifierTest, NeverCapsACourseLink) {
  TicketVerifier verifier(settings);
  std::vector<ConnectDecision> decisions;
  for (int i = 0; i < 100; ++i)
    EXPECT_EQ(decisions.emplace_back(verifier.connect(kNow, lecture, link())).fault, kNone);
}

TEST_F(TicketVerifierTest, ChecksAPlatformsClaims) {
  const std::string secret = make_secret();
  settings.access.platform_secrets = {secret};
  const auto with = [&](const json& change) {
    json changed = claims;
    changed.merge_patch(change);
    return judge(platform::sign_hmac(changed, secret));
  };
  EXPECT_EQ(with(json::object()), kNone);
  EXPECT_EQ(with({{"aud", json::array({"library", "physics-101"})}, {"exp", 1'800'000'100.5}}), kNone);
  EXPECT_EQ(with({{"aud", "library"}}), kWrongAudience);
  EXPECT_EQ(with({{"aud", nullptr}}), kWrongAudience);
  EXPECT_EQ(with({{"iss", "https://other.example.edu"}}), kWrongAudience);
  EXPECT_EQ(with({{"stream", "seminar"}}), kWrongStream);
  EXPECT_EQ(with({{"exp", 1}}), kExpired);
  EXPECT_EQ(with({{"exp", nullptr}}), kMalformed);
  EXPECT_EQ(with({{"exp", "tomorrow"}}), kMalformed);
}

TEST_F(TicketVerifierTest, TrustsAPemKeyForSignaturesOnly) {
  const platform::KeyPair pair(/*is_rsa=*/true);
  trust(pair.pem(), ".pem");
  EXPECT_EQ(judge(pair.sign(claims)), kNone);
  EXPECT_EQ(judge(TicketVerifier(settings).join(kNow, lecture, pair.sign(claims)).pass, kNow + 2h), kNone);
  EXPECT_EQ(judge(platform::KeyPair(true).sign(claims)), kForged);
  for (const char* label : {"HS256", "hs256", "RS256", "ES256"}) {
    EXPECT_THAT(judge(platform::sign_hmac(claims, pair.pem(), label)), testing::AnyOf(kForged, kMalformed));
  }
}

TEST_F(TicketVerifierTest, TakesEveryRsaAlgorithmFromTheRightKeyOnly) {
  const platform::KeyPair pair(/*is_rsa=*/true);
  const platform::KeyPair other(/*is_rsa=*/true);
  trust(json{{"keys", {platform::KeyPair(false).jwk(), pair.jwk()}}}.dump(), ".json");
  for (const char* algorithm : {"RS256", "RS384", "RS512", "PS256", "PS384", "PS512"}) {
    EXPECT_EQ(judge(pair.sign(claims, {{"alg", algorithm}})), kNone) << algorithm;
    EXPECT_EQ(judge(other.sign(claims, {{"alg", algorithm}})), kForged) << algorithm;
  }
}

TEST_F(TicketVerifierTest, TakesAnAccessTokenButNoOtherKindThatThePlatformSigns) {
  const platform::KeyPair pair(/*is_rsa=*/false);
  trust(pair.pem(), ".pem");
  for (const json& type : {json("at+jwt"), json("application/at+JWT"), json("jwt"), json(nullptr)}) {
    EXPECT_EQ(judge(pair.sign(claims, {{"typ", type}})), kNone) << type;
  }
  EXPECT_EQ(judge(pair.sign(claims, {{"typ", "logout+jwt"}})), kMalformed);
  EXPECT_EQ(judge(pair.sign(claims, {{"crit", json::array({"b64"})}})), kMalformed);
}

TEST_F(TicketVerifierTest, AUsersNumberNamesAHolder) {
  settings.access.platform_secrets = {make_secret()};
  claims["sub"] = 1024;
  const std::string token = platform::sign_hmac(claims, settings.access.platform_secrets[0]);
  EXPECT_EQ(Keyring(settings.access).verify(token, "lecture", lecture, kNow).value().ticket.holder, "1024");
}

TEST_F(TicketVerifierTest, ReadsAKeySet) {
  const platform::KeyPair rsa(true);
  const platform::KeyPair curve(false);
  trust("\xEF\xBB\xBF" + json{{"keys", {rsa.jwk(), curve.jwk()}}}.dump(), ".json");
  EXPECT_EQ(judge(rsa.sign(claims)), kNone);
  // One ECDSA signature in 128 has a number with a leading zero byte.
  const TicketVerifier verifier(settings);
  for (int i = 0; i < 600; ++i) ASSERT_EQ(verifier.join(kNow, lecture, curve.sign(claims)).fault, kNone);
  EXPECT_EQ(judge(platform::KeyPair(false).sign(claims)), kForged);
}

TEST_F(TicketVerifierTest, PassesOverOnlyAKeyThatNamesOtherOperations) {
  const platform::KeyPair curve(false);
  const platform::KeyPair other(false);
  const auto judge_with = [&](const json& operations) {
    json entry = curve.jwk();
    entry["key_ops"] = operations;
    trust(json{{"keys", {entry, other.jwk()}}}.dump(), ".json");
    return judge(curve.sign(claims));
  };
  EXPECT_EQ(judge_with(nullptr), kNone);
  EXPECT_EQ(judge_with(json::array()), kNone);
  EXPECT_EQ(judge_with(json::array({"sign", "verify"})), kNone);
  EXPECT_EQ(judge_with(json::array({"encrypt"})), kForged);
}

TEST_F(TicketVerifierTest, ReadsEveryKeyOfAFileWhateverItsName) {
  const platform::KeyPair rsa(true);
  const platform::KeyPair curve(false);
  const std::pair<std::string, const char*> files[] = {{curve.pem() + "The new one:\r\n" + rsa.pem(), ".pem"},
                                                       {json{{"keys", {rsa.jwk()}}}.dump(), ".JSON"},
                                                       {rsa.jwk().dump(), ""},
                                                       {rsa.certificate(), ".cer"}};
  for (const auto& [text, extension] : files) {
    trust(text, extension);
    EXPECT_EQ(judge(rsa.sign(claims)), kNone) << text;
  }
}

TEST_F(TicketVerifierTest, TriesOnlyTheKeyThatATokenNames) {
  const platform::KeyPair named(false);
  const platform::KeyPair other(false);
  json keys{named.jwk(), other.jwk()};
  keys[0]["kid"] = "1";
  trust(json{{"keys", keys}}.dump(), ".json");
  EXPECT_EQ(judge(named.sign(claims)), kNone);
  EXPECT_EQ(judge(other.sign(claims)), kForged);
}

TEST_F(TicketVerifierTest, SaysWhyAKeyFileIsOfNoUse) {
  const std::string ed25519 = "MCowBQYDK2VwAyEAXuKnaUV1r3tKkVHZ0pGqyF0pBDWdBTP7HpLvXxs0VDE=";
  const std::pair<std::string, const char*> files[] = {
      {std::string("\xFF\xFE{\0}\0", 6), "save it as UTF-8"},
      {platform::KeyPair(false).certificate() + platform::KeyPair(false).certificate(), "a chain"},
      {R"({"keys":)" + std::string(500'000, '[') + std::string(500'000, ']') + "}", "nested too deeply"},
      {"<html>", "neither PEM nor"},
      {"-----BEGIN PRIVATE KEY-----\n", "no BEGIN PUBLIC KEY"},
      {"-----BEGIN PUBLIC KEY-----\n" + ed25519 + "\n-----END PUBLIC KEY-----\n", "neither RSA nor ECDSA"}};
  for (const auto& [text, cause] : files) {
    trust(text, ".pem");
    EXPECT_THAT([&] { read_public_keys(key_file); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(cause)));
  }
}

TEST_F(TicketVerifierTest, RetiringAPlatformsSecretLeavesNoPassForLongerThanAVisit) {
  const std::string secret = make_secret();
  settings.access.platform_secrets = {secret};
  claims["exp"] = (kNow + 1000h).time_since_epoch().count();
  const std::string pass =
      TicketVerifier(settings).join(kNow, lecture, platform::sign_hmac(claims, secret)).pass;
  EXPECT_EQ(judge(pass, kNow + 999h), kNone);
  settings.access.platform_secrets = {};
  EXPECT_EQ(judge(pass, kNow + 5h), kForged);
}

TEST_F(TicketVerifierTest, AReloadNeverLetsEveryoneIn) {
  TicketVerifier verifier(settings);
  EXPECT_THROW(verifier.reload(Keyring({})), std::runtime_error);
  EXPECT_EQ(verifier.join(kNow, lecture, "").fault, kMissing);
}

TEST_F(TicketVerifierTest, ABadKeyFileIsNamedAndLeavesTheOldKeys) {
  TicketVerifier verifier(settings);
  trust("not a key", ".pem");
  EXPECT_THAT([&] { verifier.reload(Keyring(settings.access)); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(key_file)));
  EXPECT_EQ(verifier.join(kNow, lecture, link()).fault, kNone);
}

TEST_F(TicketVerifierTest, RevokingLinksEndsTheirPassesAndNotAPlatforms) {
  const std::string secret = make_secret();
  settings.access.platform_secrets = {secret};
  for (const std::string& fleet_secret : {std::string(), make_secret()}) {
    settings.server.fleet_secret = fleet_secret;
    settings.access.signing_keys = {key};
    const std::string of_link = TicketVerifier(settings).join(kNow, lecture, link()).pass;
    const std::string of_platform =
        TicketVerifier(settings).join(kNow, lecture, platform::sign_hmac(claims, secret)).pass;
    settings.access.signing_keys = {make_secret()};
    EXPECT_EQ(judge(of_link, kNow + 3h), kForged);
    EXPECT_EQ(judge(of_platform, kNow + 3h), kNone);
    EXPECT_EQ(TicketVerifier(settings).join(kNow + 3h, lecture, of_platform).pass, of_platform);
    EXPECT_EQ(judge(of_platform, kNow + 5h), kExpired);
    EXPECT_EQ(judge(sign_ticket({.stream = "lecture", .expires = kNow + 1h}, platform_pass_key(""))),
              kForged);
  }
}

TEST_F(TicketVerifierTest, APlatformsPassDoesNotOpenTheNextCourse) {
  const std::string secret = make_secret();
  settings.access.platform_secrets = {secret};
  settings.server.fleet_secret = make_secret();
  const std::string pass =
      TicketVerifier(settings).join(kNow, lecture, platform::sign_hmac(claims, secret)).pass;
  EXPECT_EQ(judge(pass, kNow + 1h), kNone);
  settings.access.platform_audience += "-next-term";
  EXPECT_EQ(judge(pass, kNow + 1h), kForged);
}

TEST_F(TicketVerifierTest, TakesANullClaimForAnAbsentOne) {
  const std::string secret = make_secret();
  settings.access.platform_secrets = {secret};
  const auto with = [&](const char* name, const json& value) {
    json changed = claims;
    changed[name] = value;
    return judge(platform::sign_hmac(changed, secret));
  };
  for (const char* name : {"sub", "nbf", "stream"}) EXPECT_EQ(with(name, nullptr), kNone) << name;
  EXPECT_EQ(with("exp", nullptr), kMalformed);
  EXPECT_EQ(with("aud", nullptr), kWrongAudience);
  EXPECT_EQ(with("aud", {{"not", "physics-101"}}), kWrongAudience);
}

}  // namespace
}  // namespace holdfast
