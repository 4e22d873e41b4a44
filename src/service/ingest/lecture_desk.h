#pragma once

#include <thread>

#include "service/campus/lecture_summary.h"
#include "service/fetch/admin_call.h"
#include "service/ingest/reception.h"
#include "service/settings/server_settings.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {

// Does for a presenter's page what takes the fleet's credentials: it asks the encoders how the class fares,
// control when a lecture opens, or to end it, and with no control the recorders whether they keep it. No
// method waits. Thread-safe.
class LectureDesk {
 public:
  LectureDesk(ServerSettings settings, const Reception& reception)
      : settings_(std::move(settings)), reception_(reception) {}

  // As JSON. It knows of the class only from a moment after the first call.
  std::string describe(LectureId lecture);
  // `order` is "end", "start" or "start-page". The bulletin shows whether control has taken it.
  void pass_on(LectureId lecture, const std::string& order);

 private:
  // As control says. The bulletin has only the lectures that are open.
  struct Booking {
    std::string stream;
    std::string title;
    sys_seconds from;
    sys_seconds until;
  };
  struct Watched {
    Instant wanted_at;
    Instant next_look_at = kLongAgo;
    Instant heard_at = kLongAgo;
    LectureSummary summary;  // the leader's
    Instant next_booking_look_at = kLongAgo;
    std::optional<Booking> booking;
    std::optional<sys_seconds> opens;
    std::set<std::string> orders;  // yet to be passed on
    // When control last answered, and when a recorder last said that it keeps the lecture.
    Instant control_heard_at = monotonic_now();
    Instant kept_at = kLongAgo;
  };

  void ask_encoders(HttpCalls& calls, LectureId lecture);
  void ask_whether_kept(HttpCalls& calls, LectureId lecture, Duration silence_of_control);
  void ask_for_booking(HttpCalls& calls, LectureId lecture);
  void ask_when_it_opens(HttpCalls& calls, LectureId lecture, const Booking& booking);
  void give_order(HttpCalls& calls, LectureId lecture, const std::string& order);
  const AdminPort& port_at(const std::string& address);
  void run(const std::stop_token& stop);

  ServerSettings settings_;
  const Reception& reception_;
  std::map<std::string, AdminPort> ports_;
  std::mutex mutex_;
  std::map<LectureId, Watched> watched_;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace holdfast::inline service
