#include "core/captions/caption_servers.h"

#include <utility>

#include "core/fleet/envelope.h"

namespace holdfast::inline core {
namespace {

constexpr std::size_t kMaxUpwardBytes = 256 - sizeof(SessionId) - wire::FleetCaptions::kAddedBytes;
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
  const auto on_captions = [&](const wire::FleetCaptions& captions) {
    const auto place = captions.are_posts ? exchange_.take(now, captions) : exchange_.follow(now, captions);
    if (place) send_message(port_, from, {}, *place);
  };
  const auto on_request = [&](const wire::FleetCaptionRequest& request) {
    exchange_.answer(now, from, request);
  };
  return wire::dispatch<wire::FleetCaptions>(message, on_captions) ||
         wire::dispatch<wire::FleetCaptionRequest>(message, on_request);
}

void EncoderCaptions::announce(Instant now, std::span<const Address> receivers) {
  if (const std::optional<wire::Captions> captions = exchange_.log().announce(now)) {
    for (const Address& receiver : receivers)
      send_message(port_, receiver, {}, wire::FleetCaptions{*captions});
  }
}

void RelayCaptions::post(Instant now, wire::CaptionLine line) {
  const std::uint64_t own = posts_.newest(now);
  if (line.after == 0) line.after = own == 0 || log().has(own) ? log().newest(now) : own;
  if (line.after == line.id) line.after = 0;
  posts_.append(now, line);
  for (Delivery& delivery : deliveries_) delivery.due_at = now;
}

bool RelayCaptions::on_server_message(Instant now, const Address& from, ByteView datagram) {
  const ByteView message = outside_sessions(datagram);
  const auto on_captions = [&](const wire::FleetCaptions& captions) {
    if (const auto place = exchange_.follow(now, captions))
      host_.send_upward(from, wire::write(*place).view());
  };
  const auto on_request = [&](const wire::FleetCaptionRequest& place) {
    exchange_.answer(now, from, place);
    const std::uint64_t encoder = place.request.log - posts_.id();
    if (encoder >= deliveries_.size()) return;
    Delivery& delivery = deliveries_.at(encoder);
    const wire::FleetCaptionRequest before = std::exchange(delivery.acknowledged, place);
    if (before.request.next != place.request.next || before.challenge != place.challenge)
      delivery.due_at = place.request.next < posts_.end() ? now : now + kReminder;
  };
  return wire::dispatch<wire::FleetCaptions>(message, on_captions) ||
         wire::dispatch<wire::FleetCaptionRequest>(message, on_request);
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
    for (const wire::Captions& captions : log().answer(now, request))
      host_.send_to_viewer(connection, wire::write(captions).view());
  };
  return wire::dispatch<wire::CaptionRequest>(message, on_request) && count <= kFlood;
}

Instant RelayCaptions::poll(Instant now) {
  if (const std::optional<wire::Captions> captions = log().announce(now)) {
    const wire::Writer message = wire::write(*captions);
    for (const Address& child : host_.children())
      send_message(host_, child, {}, wire::FleetCaptions{*captions});
    for (const ConnectionId seat : host_.seats()) host_.send_to_viewer(seat, message.view());
  }
  Instant deadline = log().deadline();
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
  wire::Captions posts = posts_.read(now, delivery.acknowledged.request.next, kMaxUpwardBytes);
  if (encoder >= encoders.size() || posts.oldest == posts.end) {
    delivery.due_at = kNever;
    return;
  }
  // Each encoder knows the log by another id, since its answer may come from any of its addresses.
  posts.log += encoder;
  delivery.allowance.spend(now, 1);
  delivery.due_at = now + (posts.lines.empty() ? kReminder : kResendAfter);
  const wire::FleetCaptions message{.captions = std::move(posts),
                                    .proof = exchange_.proof_for(delivery.acknowledged.challenge),
                                    .are_posts = true};
  host_.send_upward(encoders[encoder], wire::write(message).view());
}

}  // namespace holdfast::inline core
