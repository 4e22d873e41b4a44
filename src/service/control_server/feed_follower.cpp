#include "service/control_server/feed_follower.h"

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <nlohmann/json.hpp>

#include "control/timetable/timetable_file.h"
#include "service/fetch/feed_fetch.h"
#include "service/server/log.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kLongestRetryPause = 30s;
// A text that has not changed is still booked now and then, since its repeats reach further each day.
constexpr Duration kBookingLasts = 1h;
constexpr Duration kLongestBooking = 60s;

}  // namespace

FeedFollower::FeedFollower(const ControlSettings& settings, std::size_t index, std::shared_ptr<Board> board)
    : index_(index),
      feed_(settings.calendars.at(index)),
      period_(settings.calendar_period_s * 1s),
      token_(settings.token.empty() ? "none" : settings.token),
      board_(std::move(board)) {
  for (const std::string& address : settings.server.control)
    hosts_.emplace_back(address, settings.server.admin_token);
}

std::string FeedFollower::book(const std::string& text) {
  if (text.size() > kMaxTimetableBytes) throw std::runtime_error("it is larger than 8 MiB");
  const std::string path =
      "/timetable?format=ics&feed=" + boost::urls::encode(feed_.url, boost::urls::unreserved_chars) + '&' +
      feed_.query;
  tl::expected<Reply, std::string> reply;
  for (const AdminPort& host : hosts_) {
    Call call = host.call(path, token_, text);
    call.timeout = kLongestBooking;
    reply = fetch(call);
    if (reply && reply->status != 503) break;
  }
  if (!reply) throw std::runtime_error("control.address does not answer: " + reply.error());
  if (reply->status / 100 != 2) throw std::runtime_error(first_line_of(*reply));
  const auto answer = nlohmann::json::parse(reply->body);
  const auto& refused = answer.at("refused");
  if (answer.at("booked") != 0 || answer.at("removed") != 0) {
    log_event(LogLevel::kInfo, "calendar booked",
              {{"calendar", index_ + 1},
               {"booked", answer.value("booked", 0U)},
               {"removed", answer.value("removed", 0U)}});
  }
  if (refused.empty()) return "";
  return "line " + refused[0].at("line").dump() + ": " + refused[0].value("reason", "") +
         (refused.size() > 1 ? " (and " + std::to_string(refused.size() - 1) + " more events)" : "");
}

void FeedFollower::turn() {
  const Instant now = monotonic_now();
  // Two control hosts could book an older text after a newer.
  if (!board_->steers()) {
    due_at_ = booked_at_ = kLongAgo;
    return board_->note_feed_fault(index_, fault_ = "");
  }
  if (now < due_at_) return;
  due_at_ = now + period_;
  std::string fault;
  try {
    std::string text = fetch_feed(feed_.url);
    if (text != booked_text_ || now >= booked_at_ + kBookingLasts) {
      booked_at_ = kLongAgo;
      fault = book(text);
      if (fault.empty()) booked_at_ = now;
      booked_text_ = std::move(text);
    }
  } catch (const std::exception& error) {
    fault = error.what();
    due_at_ = std::min(due_at_, monotonic_now() + kLongestRetryPause);
  }
  if (!fault.empty() && fault != fault_)
    log_event(LogLevel::kError, "calendar not booked", {{"calendar", index_ + 1}, {"cause", fault}});
  fault_ = fault;
  board_->note_feed_fault(index_, fault);
}

}  // namespace holdfast::inline service
