#include "service/admin/admin.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <nlohmann/json.hpp>
#include <thread>

#include "service/access/secrets.h"
#include "service/admin/guard.h"
#include "service/admin/metrics.h"
#include "service/admin/status_json.h"
#include "transport/net/clock.h"

namespace holdfast {
namespace {

using testing::HasSubstr;

class AdminTest : public testing::Test {
 protected:
  HttpHandler relay() {
    return relay_admin(settings,
                       {.status = [this] { return status; }, .drain = [this] { status.draining = true; }});
  }

  HttpResponse ask(const HttpHandler& handler, const std::string& method, const std::string& target) const {
    return handler({method, target, headers});
  }

  ServerSettings settings{.fleet_secret = make_secret(), .admin_token = "token"};
  RelayStatus status{.attached = true};
  decltype(HttpRequest::headers) headers{{"host", "127.0.0.1:7402"}, {"authorization", "Bearer token"}};
};

TEST_F(AdminTest, OnlyHealthIsOpenWithoutTheToken) {
  const HttpHandler encoder = encoder_admin(
      settings, {.status = [] { return EncoderStatus(); }, .news = [] { return HeartbeatNews(); }});
  for (const char* shown :
       {"", "Bearer ", "Bearer tokem", "Bearer token2", "token", "Basic !", "Basic dG9rZW46"}) {
    headers["authorization"] = shown;
    for (const char* path : {"/", "/fleet.js", "/status", "/metrics", "/healthz/../status"}) {
      EXPECT_EQ(ask(encoder, "GET", path).status, 401) << shown << path;
      EXPECT_EQ(ask(relay(), "GET", path).status, 401) << shown << path;
    }
    EXPECT_EQ(ask(encoder, "GET", "/healthz").status, 200);
  }
  headers["authorization"] = "Basic YW55OnRva2Vu";
  EXPECT_THAT(ask(encoder, "GET", "/").body, HasSubstr("Holdfast fleet"));
}

TEST_F(AdminTest, WithoutATokenOtherSitesStillCannotReadOrAct) {
  settings.admin_token = "";
  int presses = 0;
  const HttpHandler encoder = guarded(settings.admin_token, [&](const HttpRequest& /*request*/) {
    return HttpResponse{.body = std::to_string(++presses) + '\n'};
  });
  EXPECT_EQ(ask(encoder, "POST", "/control/x").status, 403);
  headers["x-holdfast-command"] = "page";
  EXPECT_EQ(ask(encoder, "POST", "/control/x").body, "1\n");
  headers["host"] = "rebound.example.edu:7402";
  EXPECT_EQ(ask(encoder, "GET", "/status").status, 403);
  EXPECT_EQ(ask(encoder, "POST", "/control/x").status, 403);
  EXPECT_EQ(presses, 1);
}

TEST_F(AdminTest, ADrainNeedsTheFleetSecretAndCannotBeReplayedAfterARestart) {
  const HttpHandler first = relay();
  const std::string life = nlohmann::json::parse(ask(first, "GET", "/status").body).at("life");
  headers["x-holdfast-command"] = drain_proof(settings.admin_token, life);
  EXPECT_EQ(ask(first, "POST", "/drain").status, 403);
  headers["x-holdfast-command"] = drain_proof(settings.fleet_secret, life);
  EXPECT_EQ(ask(relay(), "POST", "/drain").status, 403);
  EXPECT_EQ(ask(first, "GET", "/readyz").status, 200);
  EXPECT_EQ(ask(first, "POST", "/drain").status, 200);
  EXPECT_EQ(ask(first, "GET", "/readyz").status, 503);
}

TEST_F(AdminTest, DeclaringAnEncoderDeadNeedsTheFleetSecretAndEachProofIsGoodOnce) {
  const HttpHandler encoder = encoder_admin(
      settings,
      {.status = [] { return EncoderStatus(); }, .news = [] { return HeartbeatNews{.has_peer = true}; }});
  const std::string challenge = nlohmann::json::parse(ask(encoder, "GET", "/status").body).at("challenge");
  for (const std::string& proof :
       {death_proof(settings.admin_token, challenge), drain_proof(settings.fleet_secret, challenge)}) {
    headers["x-holdfast-command"] = proof;
    EXPECT_EQ(ask(encoder, "POST", "/declare-dead").status, 403);
  }
  headers["x-holdfast-command"] = death_proof(settings.fleet_secret, challenge);
  EXPECT_THAT(ask(encoder, "POST", "/declare-dead").body, HasSubstr("has not yet listened"));
  EXPECT_EQ(ask(encoder, "POST", "/declare-dead").status, 403);
}

TEST_F(AdminTest, ADetachedRelayIsHealthyButNotReady) {
  status.attached = false;
  EXPECT_EQ(ask(relay(), "GET", "/healthz").status, 200);
  EXPECT_EQ(ask(relay(), "GET", "/readyz").status, 503);
}

TEST_F(AdminTest, ARelayThatIsStuckIsNotReady) {
  const HttpHandler stuck =
      relay_admin(settings, {.status = [this] { return status; }, .is_hung = [] { return true; }});
  EXPECT_EQ(ask(relay(), "GET", "/readyz").status, 200);
  EXPECT_EQ(ask(stuck, "GET", "/readyz").status, 503);
  EXPECT_THAT(ask(stuck, "GET", "/status").body, testing::HasSubstr("is stuck"));
}

TEST_F(AdminTest, ASitesNameStaysText) {
  const std::string site = "a\"} 1\n\\\xff";
  FleetWatch watch({}, {{.site = site}});
  watch.observe({}, {.children = {{.site = site}}}, {});
  EXPECT_THAT(encoder_metrics("lecture", watch, {}), HasSubstr("site=\"a\\\"} 1\\n\\\\\uFFFD\"} 0\n"));
  EXPECT_EQ(nlohmann::json::parse(encoder_status_json("lecture", watch, {}, ""))["relays"][0]["site"],
            "a\"} 1\n\\\uFFFD");
}

TEST_F(AdminTest, AnEncoderThatARelayHearsCannotBeDeclaredDead) {
  std::atomic<bool> is_heard = true;
  const auto news = [&] {
    const Instant now = monotonic_now();
    return HeartbeatNews{.awake_at = now,
                         .has_peer = true,
                         .relays = {{RelayId{1}, {{.interval = 500ms, .hears_other = is_heard}, now}}}};
  };
  const HttpHandler encoder = encoder_admin(
      settings,
      {.status = [] { return EncoderStatus(); }, .news = news, .declare_peer_dead = [] { return true; }});
  const auto first_answer_without = [&](const std::string& words) {
    for (;; std::this_thread::sleep_for(100ms)) {
      const std::string challenge =
          nlohmann::json::parse(ask(encoder, "GET", "/status").body).at("challenge");
      headers["x-holdfast-command"] = death_proof(settings.fleet_secret, challenge);
      if (std::string body = ask(encoder, "POST", "/declare-dead").body;
          body.find(words) == std::string::npos)
        return body;
    }
  };
  ASSERT_THAT(first_answer_without("has not yet listened"), HasSubstr("is still heard"));
  is_heard = false;
  EXPECT_EQ(first_answer_without("is still heard"), "declared dead\n");
}

}  // namespace
}  // namespace holdfast
