#include "service/control_server/control_server.h"

#include <filesystem>

#include "core/fleet/envelope.h"
#include "core/fleet/lecture_port.h"
#include "core/wire/lecture_id.h"
#include "service/server/log.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kRound = 500ms;
constexpr Duration kAnswerLasts = 3s;

std::string database_path(const ControlSettings& settings) {
  if (!settings.database.empty()) return settings.database;
  if (settings.server.state_dir.empty())
    throw std::invalid_argument("control.database is not set; give --config");
  std::filesystem::create_directories(settings.server.state_dir);
  return settings.server.state_dir + "/catalogue.sqlite";
}

// With no secret, every encoder is on loopback.
Address fleet_address(const ControlSettings& settings) {
  return resolve_setting("control", settings.server.fleet_secret.empty() ? "127.0.0.1:0" : "[::]:0");
}

}  // namespace

ControlServer::Course::Course(ControlServer& server, const std::string& stream,
                              const std::vector<std::string>& places, const PlanKey& key)
    : encoders(server.basics_.loop(), places, AddressBook::Start::kAtOnce, [] {}),
      plans(monotonic_now(), stream, key,
            [this, &server](const Address& to, const PlanNews& news) {
              LecturePort port(server.fleet_, plans.plan().id);
              send_message(port, to, {}, news);
            }),
      confirmed(plans.plan()) {
  encoders.follow(server.fleet_.local_address());
}

ControlServer::ControlServer(const ControlSettings& settings, ServerClock& clock)
    : basics_(settings.server, clock, {},
              [this](int signal) {
                if (signal == SIGTERM) basics_.loop().stop();
              }),
      catalogue_(database_path(settings)),
      fleet_(basics_.loop(), fleet_address(settings), settings.server.fleet_secret,
             [this](const Address& from, ByteView datagram) { on_datagram(from, datagram); }),
      courses_(open_courses(settings)),
      api_(settings.server, control_api(settings, catalogue_, [this] { return views_.get(); })) {}

std::list<ControlServer::Course> ControlServer::open_courses(const ControlSettings& settings) {
  const PlanKey key(settings.server.fleet_secret);
  std::list<Course> courses;
  for (const auto& [stream, encoders] : settings.encoders) courses.emplace_back(*this, stream, encoders, key);
  publish(monotonic_now(), courses);
  return courses;
}

void ControlServer::on_datagram(const Address& from, ByteView datagram) {
  const std::optional<LectureDatagram> opened = LectureDatagram::open(datagram);
  const std::optional<Envelope> envelope = opened ? Envelope::open(opened->rest) : std::nullopt;
  if (!envelope) return;
  wire::dispatch<PlanNews>(envelope->message, [&](const PlanNews& news) {
    for (Course& course : courses_) {
      if (!are_of_one_stream(course.plans.plan().id, opened->lecture)) continue;
      course.plans.on_news(monotonic_now(), from, news);
      // Each question carries the plan, so an answer to it shows that the encoder has that.
      if (course.plans.confirmed_at() >= course.changed_at) course.confirmed = course.plans.plan();
    }
  });
}

// What is due depends on whether the stream's lecture has begun, so it is judged only on a fresh answer.
void ControlServer::steer(Instant now, Course& course) try {
  if (course.plans.confirmed_at() < now - kAnswerLasts) return;
  const auto wall = std::chrono::floor<std::chrono::seconds>(basics_.clock().wall());
  const LecturePlan before = course.plans.plan();
  const std::optional<LecturePlan> plan = plan_due(wall, before, catalogue_.from(wall, before));
  if (!plan) return;
  // A source that came since the last lecture's end is still a new one.
  const bool keeps_age = before.phase == LecturePhase::kAwaited && plan->held_until != 0;
  course.plans.adopt(keeps_age ? course.plans.revised_at() : now, *plan);
  course.changed_at = now;
  log_event(LogLevel::kInfo, plan->held_until != 0 ? "lecture opened" : "lecture ended",
            {{"stream", plan->stream},
             {"lecture", format_lecture_id(plan->held_until != 0 ? plan->id : before.id)}});
} catch (const std::runtime_error& error) {
  log_event(LogLevel::kError, "catalogue failed", {{"cause", error.what()}});
}

void ControlServer::publish(Instant now, const std::list<Course>& courses) {
  StreamViews views;
  for (const Course& course : courses)
    views[course.confirmed.stream] = {course.confirmed, course.plans.confirmed_at() > now - kAnswerLasts};
  views_.publish(std::move(views));
}

void ControlServer::run() {
  log_event(LogLevel::kInfo, "control started", {{"port", port()}, {"streams", courses_.size()}});
  Instant next_round = kLongAgo;
  basics_.loop().run([&](Instant now) {
    if (now >= next_round) {
      next_round = now + kRound;
      for (Course& course : courses_) {
        steer(now, course);
        for (const Address& encoder : course.encoders.addresses()) course.plans.ask(now, encoder);
      }
      publish(now, courses_);
    }
    fleet_.flush();
    return next_round;
  });
  log_event(LogLevel::kInfo, "control stopped");
}

}  // namespace holdfast::inline service
