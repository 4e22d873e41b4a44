#pragma once

#include "service/control_server/board.h"
#include "service/control_server/copy_desk.h"
#include "service/control_server/forum_desk.h"
#include "service/control_server/instructor_gate.h"
#include "service/settings/control_settings.h"
#include "transport/http/message.h"

namespace holdfast::inline service {

// The HTTP API of docs/control-api.md, behind the admin token. Hosts' reports are answered at once. Whatever
// needs the database waits its turn on another thread.
class ControlApi {
 public:
  // `on_change` is called on that thread, after a change has been stored. `copies` is null with PostgreSQL.
  ControlApi(ControlSettings settings, const std::string& database, Board& board, CopyDesk* copies,
             std::function<void()> on_change, HttpHandler sign_in);
  ~ControlApi();

  // Whether it shows the credential that a POST to its path needs.
  [[nodiscard]] bool may_post(const HttpRequest& request) const;
  HttpResponse operator()(const HttpRequest& request);

 private:
  struct Clerk;

  HttpResponse hear(const HttpRequest& request);
  HttpResponse pass_to_sign_in(const HttpRequest& request);
  // What operators and instructors may both ask for.
  HttpResponse serve(HttpRequest request, InstructorGate::Question question = {});
  HttpResponse pass_to_clerk(HttpRequest request, InstructorGate::Question question);
  HttpResponse exchange_orders(const HttpRequest& request);
  [[nodiscard]] bool may_lack_bookings() const;

  ControlSettings settings_;
  Board& board_;
  CopyDesk* copies_;
  std::function<void()> on_change_;
  HttpHandler sign_in_;
  ForumDesk forums_;
  InstructorGate instructors_{settings_, board_, std::bind_front(&ControlApi::serve, this)};
  Instant first_asked_at_ = kNever;
  // Apart, so that no question waits behind a change, and no operator behind the hosts.
  std::unique_ptr<Clerk> for_questions_;
  std::unique_ptr<Clerk> for_changes_;
  std::unique_ptr<Clerk> for_hosts_;
};

}  // namespace holdfast::inline service
