#include <fmt/core.h>

#include <csignal>
#include <deque>
#include <nlohmann/json.hpp>

#include "control/bulletin/control_key.h"
#include "control/timetable/booking.h"
#include "control/timetable/times.h"
#include "lab/demo/demo_server.h"
#include "lab/demo/studio.h"
#include "lab/trial/port_lock.h"
#include "service/access/instructor_key.h"
#include "service/access/secrets.h"
#include "service/console/control_client.h"
#include "transport/net/clock.h"
#include "transport/net/process_room.h"
#include "transport/net/server_error.h"

namespace holdfast::inline lab {
namespace {

using nlohmann::json;

constexpr std::uint32_t kAgents = 3;
// Long enough for the pool to give its encoders to other hosts.
constexpr Duration kHostDownTime = 10s;
constexpr Duration kOpeningTime = 30s;
// Short of the longest, so that its instructor can extend it.
constexpr std::chrono::hours kBookedFor = kLongestLecture - 2h;

struct Course {
  const char* stream;
  const char* title;
  std::chrono::hours starts_in;
};

constexpr std::array<Course, 4> kCourses{{{"networks", "Computer networks", 0h},
                                          {"algebra", "Linear algebra, as a test picture", 0h},
                                          {"botany", "Botany seminar, as a test picture", 0h},
                                          {"history", "History, as a test picture", 1h}}};

constexpr Course kOwnCourse{"yours", "Your own screen", 0h};

class StateFolder {
 public:
  StateFolder() { check_system(mkdtemp(path_.data()) == nullptr ? -1 : 0, "cannot make " + path_); }
  ~StateFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }
  StateFolder(const StateFolder&) = delete;
  StateFolder& operator=(const StateFolder&) = delete;

  [[nodiscard]] const std::string& path() const { return path_; }

 private:
  std::string path_ = std::filesystem::temp_directory_path() / "holdfast-demo-XXXXXX";
};

class CampusStudio final : public Studio {
 public:
  CampusStudio(DemoOptions options, std::string page) : options_(std::move(options)), page_(std::move(page)) {
    for (std::uint32_t id = 1; id <= kAgents; ++id) {
      agents_.emplace_back(
          fmt::format("Its whole host, agent-{},", id),
          enlist(
              {.arguments = {"agent", fmt::format("--id={}", id), "--address=" + own_address(id, 7500),
                             "--site=demo", "--max-leaders=6",
                             fmt::format("--threads={}", std::clamp(measure_room().busy_threads(), 4U, 8U)),
                             "--log-level=error"},
               .orphans_signal = SIGINT}),
          kHostDownTime);
    }
    others_.emplace_back("The ingest", enlist({.arguments = {"ingest", "--id=1", "--log-level=error",
                                                             "--listen=" + own_address(kAgents + 1, 9000)}}));
    // The test picture has no copy that a player could seek in.
    if (options_.input.empty()) return;
    others_.emplace_back("The recorder",
                         enlist({.arguments = {"recorder", "--id=1", "--log-level=error", "--site=demo",
                                               "--address=" + own_address(kAgents + 2, 7405),
                                               "--listen=" + own_address(kAgents + 2, 8443)}}));
  }

  [[nodiscard]] Launch enlist(Launch server) const override {
    server.environment.insert(
        server.environment.end(),
        {"HOLDFAST_FLEET_SECRET=" + secret_, "HOLDFAST_FLEET_STATE_DIR=" + state_.path(),
         "HOLDFAST_FLEET_URL=http://" + page_, "HOLDFAST_CONTROL_ADDRESS=" + loopback(port_),
         "HOLDFAST_CONTROL_PUBLIC_KEYS=" + ControlKey(signing_key_).public_key()});
    // Not the file of a fleet that is installed on this machine.
    server.arguments.emplace_back("--config=/dev/null");
    return server;
  }

  std::vector<DemoLecture> open() override {
    control_.await_start();
    await("its hosts", [&] {
      return client_.get("/hosts").at("hosts").size() == kAgents + others_.size() + options_.relays;
    });
    std::vector<DemoLecture> lectures;
    for (const Course& course : kCourses) {
      const bool is_main = &course == kCourses.data();
      DemoLecture lecture{course.stream, is_main ? options_.viewers : options_.viewers / 4};
      lecture.is_recorded = is_main && !options_.input.empty();
      book(course, lecture.is_recorded ? options_.input : kTestInput, lecture);
      if (course.starts_in == 0h) lectures.push_back(lecture);
    }
    await("its lectures", [&] {
      const json all = client_.get("/status").at("lectures");
      const auto is_on = [](const json& lecture) { return lecture.at("state") == "live"; };
      return std::ranges::count_if(all, is_on) == std::ssize(lectures);
    });
    book(kOwnCourse, "", lectures.emplace_back(kOwnCourse.stream));
    return lectures;
  }

  [[nodiscard]] std::string describe() const override { return "a control service, a pool of encoders"; }
  [[nodiscard]] std::string admin_url() const override { return "http://" + loopback(port_); }

  void tend(Instant now) override {
    control_.tend(now);
    for (DemoServer& agent : agents_) agent.tend(now);
    for (DemoServer& other : others_) other.tend(now);
  }

  std::string kill_encoder(const std::string& stream, bool is_leader) override try {
    const json leader = client_.get("/status?stream=" + stream).at("encoder").at("leader");
    if (leader.is_null()) return "No single encoder leads just now.";
    const int slot = is_leader ? leader.get<int>() : 3 - leader.get<int>();
    const std::uint32_t agent =
        client_.get("/lectures/" + ids_.at(stream)).at("plan").at("agents").at(slot - 1);
    if (agent == 0) return "That encoder has no host just now.";
    return fmt::format("Encoder {} is killed. {}", slot, agents_.at(agent - 1).end(SIGKILL, "goes with it"));
  } catch (const ServerError&) {
    return "No encoder of that lecture answers just now.";
  }

 private:
  [[nodiscard]] Settings client_settings() const {
    Settings settings;
    settings.control.server.control = {loopback(port_)};
    return settings;
  }

  // Each host has a loopback address that no other demo has, so all its ports are free.
  [[nodiscard]] std::string own_address(std::uint32_t host, std::uint16_t port) const {
    return fmt::format("127.{}.{}.{}:{}", host, port_.port() >> 8, port_.port() & 0xff, port);
  }

  void book(const Course& course, std::string_view input, DemoLecture& lecture) {
    const auto from =
        std::chrono::floor<std::chrono::minutes>(std::chrono::system_clock::now()) + course.starts_in;
    const json booking{{"stream", course.stream},
                       {"title", course.title},
                       {"from", format_time(from)},
                       {"until", format_time(from + kBookedFor)},
                       {"class_size", input.empty() ? 0 : lecture.viewers + 2},
                       {"input", input},
                       {"record", lecture.is_recorded}};
    const std::string id = ids_[course.stream] = client_.post("/lectures", booking.dump()).at("lecture");
    lecture.ticket = client_.post("/tickets", json{{"lecture", id}}.dump()).at("ticket");
    lecture.personal_ticket =
        client_.post("/tickets", json{{"lecture", id}, {"for", "you"}}.dump()).at("ticket");
    const json keys = client_.post("/lectures/" + id + "/keys");
    lecture.caption_token = keys.at("caption_token");
    if (input.empty()) lecture.presenter_page = keys.at("presenter_page");
    const json key{{"stream", course.stream}, {"role", "instructor"}, {"until", booking.at("until")}};
    lecture.instructor_page =
        instructor_link("http://" + page_, client_.post("/tickets", key.dump()).at("ticket"));
    const json poll{{"text", "A packet is lost. Who notices first?"},
                    {"choices", {"The sender", "A router", "The receiver"}}};
    client_.post("/lectures/" + id + "/forum/polls", poll.dump());
  }

  static void await(std::string_view what, const std::function<bool()>& is_there) {
    for (const Instant end = monotonic_now() + kOpeningTime; !is_there();
         std::this_thread::sleep_for(100ms)) {
      if (monotonic_now() > end)
        throw std::runtime_error(fmt::format("the demo waited in vain for {}", what));
    }
  }

  DemoOptions options_;
  std::string page_;
  std::string secret_ = make_secret();
  std::string signing_key_ = make_secret();
  StateFolder state_;
  PortLock port_;
  DemoServer control_{"The control service",
                      enlist({.arguments = {"control", "--log-level=warn"},
                              .environment = {"HOLDFAST_CONTROL_SIGNING_KEYS=" + signing_key_,
                                              "HOLDFAST_CONTROL_ATTENDANCE_DAYS=1"}})};
  std::deque<DemoServer> agents_;
  std::deque<DemoServer> others_;
  ControlClient client_{client_settings()};
  std::map<std::string, std::string> ids_;  // of each stream's lecture
};

}  // namespace

std::unique_ptr<Studio> make_campus_studio(const DemoOptions& options, const std::string& page) {
  return std::make_unique<CampusStudio>(options, page);
}

}  // namespace holdfast::inline lab
