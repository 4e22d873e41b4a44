#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <sstream>

#include "rig.h"
#include "service/fetch/http_client.h"

namespace holdfast {
namespace {

namespace fs = std::filesystem;

class Demo : public testing::TestWithParam<int> {
 protected:
  explicit Demo(const std::string& picture = "--synthetic")
      : demo({HOLDFAST_PROGRAM, {"demo", picture, "--relays=2", "--viewers=3"}}) {}

  std::string next_url() {
    for (;;) {
      const std::string line = demo.read_line(kPatience).value();
      if (const std::size_t start = line.find("http://"); start != std::string::npos) {
        return line.substr(start, line.find(' ', start) - start);
      }
    }
  }

  [[nodiscard]] json fleet(const std::string& figure) const {
    return json::parse(get(status_url))["fleet"][figure];
  }

  [[nodiscard]] std::string press(const std::string& control) const {
    return fetch(
               {.url = fleet_page + "control/" + control, .headers = {"X-Holdfast-Command: 1"}, .post = true})
        .value()
        .body;
  }

  Process demo;
  std::string page = next_url();
  std::string fleet_page = next_url();
  std::string status_url = fleet_page + "status?stream=networks";
};

// Field 3 of a process's stat is its state, and field 4 its parent.
std::pair<char, pid_t> state_and_parent(const fs::path& process) {
  const std::string stat = read_text(process / "stat");
  std::pair<char, pid_t> found{'Z', 0};
  std::istringstream(stat.substr(stat.rfind(')') + 1)) >> found.first >> found.second;
  return found;
}

TEST_P(Demo, ServesThePageAndLeavesNoProcessBehind) {
  EXPECT_THAT(get(page), testing::HasSubstr("<canvas"));
  std::vector<fs::path> children;
  ASSERT_TRUE(eventually([&] {
    children.clear();
    for (const fs::path& process : fs::directory_iterator("/proc")) {
      const pid_t parent = state_and_parent(process).second;
      if (parent == demo.id() || state_and_parent("/proc/" + std::to_string(parent)).second == demo.id())
        children.push_back(process);
    }
    return children.size() == 1 + 1 + 2 + 3 + 8;
  })) << children.size()
      << " are not control, the ingest, the relays, the agents and their encoders";
  demo.signal(GetParam());
  const Ending ending = demo.wait(kPatience).value();
  EXPECT_EQ(ending.describe(), GetParam() == SIGKILL ? "was ended by SIGKILL" : "exited with code 0");
  for (const fs::path& child : children) {
    EXPECT_TRUE(eventually([&] { return state_and_parent(child).first == 'Z'; }));
  }
}

INSTANTIATE_TEST_SUITE_P(Signals, Demo, testing::Values(SIGINT, SIGTERM, SIGHUP, SIGKILL));

TEST_F(Demo, OnlyItsOwnPageCanPressAButton) {
  EXPECT_EQ(fetch({.url = fleet_page + "control/kill-relay"}).value().status, 404);
  EXPECT_EQ(fetch({.url = fleet_page + "control/kill-relay", .post = true}).value().status, 403);
  EXPECT_EQ(fetch({.url = fleet_page + "status", .headers = {"Host: rebound.example.edu"}}).value().status,
            403);
}

TEST_F(Demo, ItsClassAnswersThePollThatItsInstructorOpens) {
  const std::string link = next_url();
  const auto call = [&](const std::string& step, const std::string& target) {
    const json asked{{"key", link.substr(link.find('=') + 1)}, {"target", target}};
    const auto reply =
        fetch({.url = link.substr(0, link.find('#')) + '/' + step, .post = true, .body = asked.dump()});
    const json answer = reply && reply->status == 200 ? json::parse(reply->body) : json::object();
    return answer.value("status", 0) == 200 ? json::parse(answer.value("body", "")) : json();
  };
  json course;
  json forum;
  ASSERT_TRUE(eventually([&] { return !(course = call("ask", "/course")).is_null(); }));
  const std::string path = "/lectures/" + course["lectures"][0].value("lecture", "") + "/forum";
  ASSERT_TRUE(eventually([&] { return !(forum = call("ask", path)).is_null(); }));
  const std::string poll = path + "/polls/" + forum["polls"].at(0).value("poll", "");
  ASSERT_TRUE(eventually([&] { return !call("order", poll + "/open").is_null(); }));
  EXPECT_TRUE(eventually([&] { return call("ask", path)["polls"][0]["answers"] == 3; }));
}

TEST_F(Demo, AStalledViewerIsOneGuestAndNobodyIsBlamed) {
  ASSERT_TRUE(eventually([&] { return fleet("members") == 3; }));
  std::this_thread::sleep_for(2s);
  EXPECT_THAT(press("stall-viewer"), testing::HasSubstr("no code"));
  int seen_as_guest = 0;
  for (const RunClock clock; clock.now() < 10s; std::this_thread::sleep_for(250ms)) {
    const json status = json::parse(get(status_url));
    ASSERT_EQ(status["fleet"]["viewers"], 3) << clock.now() / 1ms;
    ASSERT_THAT(status.dump(), testing::Not(testing::HasSubstr("froze in")));
    seen_as_guest += status["fleet"]["guests"] == 1 ? 1 : 0;
  }
  EXPECT_GT(seen_as_guest, 0);
  EXPECT_TRUE(eventually([&] { return fleet("members") == 3; }));
}

TEST_F(Demo, ItsControlsAct) {
  ASSERT_TRUE(eventually([&] { return fleet("members") == 3; }));
  EXPECT_THAT(press("stall-viewer"), testing::HasSubstr("no code"));
  EXPECT_TRUE(eventually([&] { return fleet("members") < 3; }));

  EXPECT_THAT(press("kill-relay"), testing::HasSubstr("killed"));
  EXPECT_TRUE(eventually([&] { return fleet("relays") == 1; }));
  EXPECT_TRUE(eventually([&] { return fleet("relays") == 2 && fleet("members") == 3; }));

  EXPECT_THAT(press("add-loss"), testing::HasSubstr("10%"));
  EXPECT_TRUE(eventually([&] { return fleet("lossy") == 3; }));

  EXPECT_THAT(press("join-storm"), testing::HasSubstr("100 viewers"));
  EXPECT_TRUE(eventually([&] { return fleet("members").get<int>() + fleet("guests").get<int>() > 10; }));
}

TEST_F(Demo, ItsPageAndItsViewersOutliveEachEncoderInTurn) {
  const auto encoder = [&] { return json::parse(get(status_url), nullptr, false)["encoder"]; };
  const auto keys = [&] { return json::parse(get(status_url))["keys"].get<int>(); };
  int keys_before = 0;
  ASSERT_TRUE(eventually([&] { return encoder()["other"]["ready"] == true; }));
  const int first = encoder()["id"];
  for (const int leader : {first, 3 - first}) {
    ASSERT_TRUE(eventually([&] { return encoder()["other"]["ready"] == true && fleet("members") == 3; }));
    ASSERT_TRUE(eventually([&] { return (keys_before = keys()) > 0; }));
    EXPECT_THAT(press("kill-encoder"),
                testing::HasSubstr("Encoder " + std::to_string(leader) + " is killed"));
    EXPECT_TRUE(eventually([&] {
      const auto reply = fetch({.url = status_url}).value();
      return reply.status == 200 && json::parse(reply.body)["encoder"]["id"] == 3 - leader;
    }));
    // It is shown as soon as it alone answers, which can be before its page knows that it leads.
    EXPECT_TRUE(eventually([&] { return encoder()["leader"] == 3 - leader; }));
    EXPECT_GE(keys(), keys_before) << "a total went backwards";
    EXPECT_TRUE(eventually([&] { return encoder()["other"]["present"] == true; }));
  }
  EXPECT_THAT(press("kill-standby"), testing::HasSubstr("Encoder " + std::to_string(3 - first)));
}

TEST_F(Demo, HasSeveralLecturesWithALinkEach) {
  EXPECT_THAT(get(fleet_page + "status"),
              testing::HasSubstr("3 live, 1 waiting for a presenter, and 1 more"));
  EXPECT_THAT(next_url(), testing::HasSubstr("/teach#"));
  for (auto [link, stream] : {std::pair{page, "networks"},
                              {next_url(), "networks"},
                              {next_url(), "algebra"},
                              {next_url(), "botany"},
                              {next_url(), "yours"}})
    EXPECT_EQ(json::parse(get(link.replace(link.find('#'), 1, "join?")))["stream"], stream);
  EXPECT_THAT(next_url(), testing::HasSubstr("/present#"));
  EXPECT_THAT(next_url(), testing::HasSubstr("/teach#"));
}

class DemoOfAnInput : public Demo {
 protected:
  DemoOfAnInput() : Demo("--input=" HOLDFAST_SOURCE_DIR "/docs/player.png") {}
};

TEST_F(DemoOfAnInput, APageThatIsOpenedWithNoEncoderAsksAgain) {
  ASSERT_TRUE(eventually([&] { return fleet("members") == 3; }));
  EXPECT_THAT(press("kill-standby"), testing::HasSubstr("no standby"));
  EXPECT_TRUE(eventually([&] {
    std::ignore = press("kill-encoder");
    return fetch({.url = fleet_page}).value().body.find(R"(http-equiv="refresh")") != std::string::npos;
  }));
}

}  // namespace
}  // namespace holdfast
