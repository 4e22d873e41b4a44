#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "control/bulletin/bulletin.h"
#include "core/base/terms.h"
#include "core/wire/lecture_plan.h"
#include "service/access/ticket_verifier.h"
#include "service/caption_desk/caption_desk.h"
#include "service/server/snapshot.h"
#include "service/settings/settings.h"
#include "transport/http/message.h"
#include "transport/net/server_clock.h"

namespace holdfast::inline service {

struct WatchDecision {
  HttpResponse response;  // status 200 lets the viewer in
  TicketHold hold;        // to be kept for as long as the connection
  Bearer bearer;
  LectureId lecture{};  // the only one that the connection may ever be sent
  TabKey tab{};
};

// It is an early pass, and the lecture that it waited for has ended.
bool is_spent(const std::string& ticket, const Bulletin& bulletin);
// It makes a page ask another relay.
HttpResponse behind_response();

// Every request to a relay's public port: the page, /join, /watch on either carrier, and /captions.
// Thread-safe.
class RequestRouter {
 public:
  // `on_captions` is called when the desk has lines to take.
  RequestRouter(
      const RelaySettings& settings, const ServerClock& clock, std::function<void()> on_captions = [] {},
      const TicketVerifier* sibling = nullptr);

  // `title` is its lecture's, for those whom /join lets in.
  [[nodiscard]] HttpResponse answer(const HttpRequest& request, bool is_busy = false,
                                    std::string_view title = {});
  [[nodiscard]] WatchDecision watch(const HttpRequest& request);

  // For a viewer of any stream that has no lecture open here.
  [[nodiscard]] HttpResponse turn_away(const HttpRequest& request, const Bulletin& bulletin) const;

  // What /join offers, this relay first.
  void set_contacts(std::vector<std::string> contacts) { contacts_.publish(std::move(contacts)); }
  // Only the join endpoint can tell a student with no seat that the lecture has not started, or has ended.
  void set_source(SourceState source) { source_ = source; }
  // The stream's earlier lectures have then ended. `heard` is from the leader, if the relay hears that.
  void set_lecture(const LecturePlan& plan, std::optional<SourceState> heard = {},
                   std::chrono::seconds clock_ahead = {});
  [[nodiscard]] sys_seconds began() const { return lecture_.get().began; }
  [[nodiscard]] LectureId lecture() const { return lecture_.get().id; }
  [[nodiscard]] TicketVerifier& verifier() { return verifier_; }
  [[nodiscard]] CaptionDesk& desk() { return desk_; }

 private:
  [[nodiscard]] HttpResponse join(const HttpRequest& request, bool is_busy, std::string_view title) const;
  [[nodiscard]] HttpResponse post_captions(const HttpRequest& request);
  [[nodiscard]] HttpResponse caption_response(const CaptionDesk::Answer& answer);
  [[nodiscard]] bool would_expose_ticket(const HttpRequest& request) const;
  [[nodiscard]] bool trusts_origin(std::string_view origin) const;

  std::optional<std::uint32_t> id_;
  std::string stream_;
  std::string advertised_host_;
  bool asks_for_tickets_;
  bool is_of_campus_;
  bool is_in_the_clear_;  // other hosts reach it over plain HTTP
  const ServerClock& clock_;
  TicketVerifier verifier_;
  CaptionDesk desk_;
  Snapshot<std::vector<std::string>> contacts_;
  Snapshot<CurrentLecture> lecture_;
  std::atomic<SourceState> source_ = SourceState::kLive;
};

}  // namespace holdfast::inline service
