#include "service/control_server/control_server.h"

#include <filesystem>

#include "control/steering/steering.h"
#include "service/access/secrets.h"
#include "service/admin/guard.h"
#include "service/campus/campus_admin.h"
#include "service/control_server/campus_roster.h"
#include "service/control_server/clock_note.h"
#include "service/control_server/feed_follower.h"
#include "service/control_server/helm.h"
#include "service/control_server/lent_secret.h"
#include "service/control_server/sign_in.h"
#include "service/control_server/sweeper.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

std::string database_of(const ControlSettings& settings) {
  if (!settings.database.empty()) return settings.database;
  if (settings.server.state_dir.empty())
    throw std::invalid_argument("control.database is not set; give --config");
  std::filesystem::create_directories(settings.server.state_dir);
  return settings.server.state_dir + "/catalogue.sqlite";
}

HttpServerConfig listener_config(const ControlSettings& settings, const ControlApi& api,
                                 const HttpHandler& handler) {
  HttpServerConfig config = admin_listener_config(settings.server, handler);
  config.max_connections += 2 * kMaxHosts;
  config.may_send_much = [&api](const HttpRequest& head) { return api.may_post(head); };
  return config;
}

HttpHandler with_fleet_page(const ControlSettings& settings, const std::shared_ptr<Board>& board,
                            HttpHandler api) {
  const auto roster = [settings, board] {
    const CampusView view = board->view();
    return roster_of(view.now, settings, view);
  };
  return campus_admin(settings.server.admin_token, roster, std::move(api));
}

bool are_standbys_behind(Database& database) try {
  database.run("SELECT 1", {});
  database.await_standby();
  return false;
} catch (const StandbysAreBehind&) {
  return true;
} catch (const std::runtime_error&) {
  // The helm tells of any other failure.
  return false;
}

}  // namespace

ControlServer::ControlServer(const ControlSettings& settings, ServerClock& clock)
    : basics_(settings.server, clock, {},
              [this](int signal) {
                if (signal == SIGTERM) basics_.loop().stop();
              }),
      board_(std::make_shared<Board>(ControlKey(settings.signing_keys.at(0)), input_secret_of(settings),
                                     settings.server.input_secret.empty())),
      copies_(is_postgresql_url(settings.database)
                  ? nullptr
                  : std::make_unique<CopyDesk>(basics_.loop(), settings, database_of(settings), *board_)),
      clock_note_(basics_.loop(), kHostReportPeriod,
                  [note = std::make_shared<ClockNote>(settings.server.state_dir, board_)](bool /*is_asked*/) {
                    note->keep();
                    return SideThread::Sequel();
                  }),
      helm_(basics_.loop(), kSteeringRound,
            [helm = std::make_shared<Helm>(database_of(settings), board_,
                                           std::chrono::days(settings.attendance_days))](bool /*is_asked*/) {
              helm->turn();
              return SideThread::Sequel();
            }),
      sweeper_(basics_.loop(), kSteeringRound,
               [sweeper = std::make_shared<Sweeper>(database_of(settings), board_,
                                                    std::chrono::days(settings.attendance_days)),
                copy = copies_ ? copies_->copy() : nullptr, stop = stop_.get_token()](bool /*is_asked*/) {
                 if (sweeper->turn(stop) && copy) copy->note_expiry();
                 return SideThread::Sequel();
               }),
      api_(
          settings, database_of(settings), *board_, copies_.get(), [this] { helm_.ask(); },
          sign_in_handler(basics_.loop(), settings, database_of(settings), board_)),
      listener_(listener_config(
          settings, api_,
          with_fleet_page(settings, board_, guarded(settings.server.admin_token, std::ref(api_))))) {
  for (std::size_t index = 0; index < settings.calendars.size(); ++index) {
    feed_followers_.emplace_back(
        basics_.loop(), 1s,
        [follower = std::make_shared<FeedFollower>(settings, index, board_)](bool /*is_asked*/) {
          follower->turn();
          return SideThread::Sequel();
        });
  }
  if (!names_several_servers(settings.database)) return;
  standby_watch_.emplace(
      basics_.loop(), 2s,
      [board = board_, database = std::shared_ptr(open_database(settings.database))](bool /*is_asked*/) {
        board->note_standbys(are_standbys_behind(*database));
        return SideThread::Sequel();
      });
}

void ControlServer::run() {
  log_event(LogLevel::kInfo, "control started",
            {{"port", port()}, {"revision", board_->view().bulletin->revision}});
  basics_.loop().run([](Instant /*now*/) { return kNever; });
  stop_.request_stop();
  log_event(LogLevel::kInfo, "control stopped");
}

}  // namespace holdfast::inline service
