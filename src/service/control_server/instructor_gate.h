#pragma once

#include "control/store/catalogue.h"
#include "service/access/ticket.h"
#include "service/control_server/board.h"
#include "service/settings/control_settings.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// Answers the calls of instructors' pages, which relays post to /instructors. It checks the key, and asks the
// control API for no more than route_for_instructor() allows.
class InstructorGate {
 public:
  using Question = std::function<HttpResponse(Catalogue&, const CampusView&)>;
  // The control API, past its tokens. If there is a question, that answers in place of the request's route.
  using Api = std::function<HttpResponse(HttpRequest, Question)>;

  InstructorGate(const ControlSettings& settings, const Board& board, Api api);

  [[nodiscard]] HttpResponse answer(const HttpRequest& request) const;

 private:
  [[nodiscard]] HttpResponse pass_on(const HttpRequest& request) const;

  const ControlSettings& settings_;
  const Board& board_;
  Keyring keys_;
  Api api_;
};

// The presenter's page for the first few of `lectures` that are still to be given from a browser. Revoking
// the instructor's ticket ends them.
std::map<LectureId, std::string> presenter_links(const ControlSettings& settings, const Bulletin& bulletin,
                                                 const Ticket& instructor,
                                                 std::span<const BookedLecture> lectures, sys_seconds now);

}  // namespace holdfast::inline service
