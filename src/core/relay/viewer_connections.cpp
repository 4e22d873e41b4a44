#include "core/relay/viewer_connections.h"

#include "core/base/prefetch.h"
#include "core/wire/captions.h"

namespace holdfast::inline core {
namespace {

bool is_of_later_release(ByteView message) {
  return !message.empty() && message.size() <= kMaxMessageBytes &&
         !wire::is_one_of<wire::Feedback, wire::Hello, wire::Goodbye, wire::CaptionRequest>(message);
}

}  // namespace

ViewerConnections::ViewerConnections(const RelayConfig& config, SeatContext& context,
                                     AdmissionDesk& admission, Membership& membership)
    : turns_(config, table_, context),
      attendance_(table_, turns_, context, admission, membership),
      door_(config, table_, turns_, attendance_, context, admission) {}

void ViewerConnections::on_message(Instant now, ConnectionId id, ByteView message) {
  ViewerConnection* const found = table_.find(id);
  if (found == nullptr) return;
  ViewerConnection& connection = *found;
  prefetch_bytes(&connection, sizeof(connection));
  connection.heard_at = now;
  if (!door_.lets_speak(now, connection)) {
    door_.drop(now, connection, VisitEnd::kFlooded);
    return;
  }
  if (wire::offers_no_shared_version<wire::Hello>(message)) {
    door_.send(connection, wire::Refusal{RefusalReason::kVersion});
    return;
  }
  const bool is_well_formed =
      wire::dispatch<wire::Feedback>(
          message, [&](const auto& feedback) { attendance_.on_feedback(now, connection, feedback); }) ||
      wire::dispatch<wire::Hello>(message,
                                  [&](const auto& hello) { door_.on_hello(now, connection, hello); }) ||
      wire::dispatch<wire::Goodbye>(message,
                                    [&](const auto& goodbye) { door_.on_goodbye(now, connection, goodbye); });
  if (!is_well_formed && !is_of_later_release(message)) door_.drop(now, connection, VisitEnd::kMalformed);
}

void ViewerConnections::poll(Instant now) {
  if (now >= door_.deadline()) door_.sweep(now);
  turns_.serve(now);
}

}  // namespace holdfast::inline core
