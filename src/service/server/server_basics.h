#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "service/admin/admin.h"
#include "service/records/usage_notes.h"
#include "service/server/limit_watch.h"
#include "service/server/signals.h"
#include "service/settings/settings.h"
#include "transport/http/server.h"
#include "transport/net/event_loop.h"
#include "transport/net/server_clock.h"

namespace holdfast::inline service {

// How often a server refreshes what its other threads read.
inline constexpr Duration kHousekeepingPeriod = kRollTick;

// Throws an error that starts with the setting's name.
Address resolve_setting(std::string_view name, const std::string& text);

std::uint64_t draw_seed();

Figure refused_datagrams_figure(std::uint64_t count);

// What the encoder and a relay both run on: a loop, signals, clocks, the log and the records.
class ServerBasics {
 public:
  // `on_signal` gets SIGTERM and SIGHUP. SIGINT stops the loop.
  ServerBasics(const ServerSettings& settings, ServerClock& clock, LogOwner owner,
               std::function<void(int)> on_signal);

  [[nodiscard]] EventLoop& loop() { return loop_; }
  [[nodiscard]] const ServerClock& clock() const { return clock_; }
  // Each lecture has a log of its own, which lasts until close_log().
  Recorder& recorder(LectureId lecture);
  void close_log(LectureId lecture) { logs_.erase(lecture); }
  // For one lecture's section on a further thread, which may call this.
  [[nodiscard]] std::unique_ptr<Recorder> open_section_log(LectureId lecture) const;
  // For what outlasts a lecture. It writes to the log of whichever is `current`.
  [[nodiscard]] Recorder& recorder_following(std::function<LectureId()> current);

 private:
  EventLoop loop_;
  ServerClock& clock_;
  Signals signals_;
  LimitWatch limits_;  // its thread must inherit the blocked signals
  WallClock true_clock_;
  std::unique_ptr<RecordStore> records_;
  std::optional<UsageNotes> usage_;
  LogOwner owner_;
  std::map<LectureId, std::unique_ptr<Recorder>> logs_;
  std::vector<std::unique_ptr<Recorder>> followers_;
};

// With TLS too, if there is an admin token.
HttpServerConfig admin_listener_config(const ServerSettings& settings, const HttpHandler& handler);

// The listener for operators, if the settings ask for one.
class AdminListener {
 public:
  AdminListener(const ServerSettings& settings, const HttpHandler& handler);
  // Zero if there is none.
  [[nodiscard]] std::uint16_t port() const { return server_ ? server_->port() : 0; }

 private:
  std::unique_ptr<HttpServer> server_;
};

}  // namespace holdfast::inline service
