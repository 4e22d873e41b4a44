#include "core/captions/caption_servers.h"

#include <utility>

#include "core/fleet/envelope.h"

namespace holdfast::inline core {
namespace {

constexpr std::size_t kMaxUpwardBytes = 256 - sizeof(SessionId);
constexpr Duration kResendAfter = 80ms;
// An encoder that has restarted learns from this that it lacks the posts.
constexpr Duration kReminder = 1s;
// Of one viewer, in a second.
constexpr int kMostAnswers = 10;
constexpr int kFlood = 500;

ByteView outside_sessions(ByteView datagram) {
  const std::optional<Envelope> envelope = Envelope::open(datagram);
  return envelope && envelope->session == SessionId{} ? envelope->message : ByteView{};
}

}  // namespace

bool EncoderCaptions::on_server_message(Instant now, const Address& from, ByteView datagram) {
  const ByteView message = outside_sessions(datagram);
  const auto on_posts = [&](const wire::Captions& posts) {
    send_message(port_, from, {}, log_.take(now, posts));
  };
  const auto on_request = [&](const wire::CaptionRequest& request) {
    for (const wire::Captions& captions : log_.answer(now, request)) send_message(port_, from, {}, captions);
  };
  return wire::dispatch<wire::Captions>(message, on_posts) ||
         wire::dispatch<wire::CaptionRequest>(message, on_request);
}

void EncoderCaptions::announce(Instant now, std::span<const Address> children) {
  if (const std::optional<wire::Captions> captions = log_.announce(now)) {
    for (const Address& child : children) send_message(port_, child, {}, *captions);
  }
}

void RelayCaptions::post(Instant now, wire::CaptionLine line) {
  const std::uint64_t own = posts_.newest(now);
  if (line.after == 0) line.after = own == 0 || log_.has(own) ? log_.newest(now) : own;
  posts_.add(now, line);
  for (Delivery& delivery : deliveries_) delivery.due_at = now;
}

bool RelayCaptions::on_server_message(Instant now, const Address& from, ByteView datagram) {
  const ByteView message = outside_sessions(datagram);
  const auto on_captions = [&](const wire::Captions& captions) {
    const wire::CaptionRequest place = log_.take(now, captions);
    if (place.next < captions.end && requests_.try_spend(now, 1))
      host_.send_upward(from, wire::write(place).view());
  };
  const auto on_request = [&](const wire::CaptionRequest& request) {
    for (const wire::Captions& captions : log_.answer(now, request)) send_message(host_, from, {}, captions);
    const std::uint64_t encoder = request.log - posts_.id();
    if (encoder >= deliveries_.size()) return;
    Delivery& delivery = deliveries_.at(encoder);
    if (std::exchange(delivery.next, request.next) != request.next)
      delivery.due_at = request.next < posts_.end() ? now : now + kReminder;
  };
  return wire::dispatch<wire::Captions>(message, on_captions) ||
         wire::dispatch<wire::CaptionRequest>(message, on_request);
}

bool RelayCaptions::on_viewer_message(Instant now, ConnectionId connection, ByteView message) {
  int count = 0;
  const auto on_request = [&](const wire::CaptionRequest& request) {
    if (now - second_began_at_ >= 1s) {
      second_began_at_ = now;
      viewers_requests_.clear();
    }
    count = ++viewers_requests_[connection];
    if (count > kMostAnswers) return;
    for (const wire::Captions& captions : log_.answer(now, request))
      host_.send_to_viewer(connection, wire::write(captions).view());
  };
  return wire::dispatch<wire::CaptionRequest>(message, on_request) && count <= kFlood;
}

Instant RelayCaptions::poll(Instant now) {
  if (const std::optional<wire::Captions> captions = log_.announce(now)) {
    const wire::Writer message = wire::write(*captions);
    for (const Address& child : host_.children()) send_in_session(host_, child, {}, message.view());
    for (const ConnectionId seat : host_.seats()) host_.send_to_viewer(seat, message.view());
  }
  Instant deadline = log_.deadline();
  for (std::size_t encoder = 0; encoder < deliveries_.size(); ++encoder) {
    const Delivery& delivery = deliveries_.at(encoder);
    const auto due_at = [&] { return std::max(delivery.due_at, delivery.allowance.ready_at(1)); };
    if (now >= due_at()) deliver(now, encoder);
    deadline = std::min(deadline, due_at());
  }
  return deadline;
}

void RelayCaptions::deliver(Instant now, std::size_t encoder) {
  Delivery& delivery = deliveries_.at(encoder);
  const std::vector<Address> encoders = host_.encoders();
  wire::Captions posts = posts_.read(now, delivery.next, kMaxUpwardBytes);
  if (encoder >= encoders.size() || posts.oldest == posts.end) {
    delivery.due_at = kNever;
    return;
  }
  // Each encoder knows the log by another id, since its answer may come from any of its addresses.
  posts.log += encoder;
  delivery.allowance.spend(now, 1);
  delivery.due_at = now + (posts.lines.empty() ? kReminder : kResendAfter);
  host_.send_upward(encoders[encoder], wire::write(posts).view());
}

}  // namespace holdfast::inline core
