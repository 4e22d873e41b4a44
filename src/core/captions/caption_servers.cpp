#include "core/captions/caption_servers.h"

#include <utility>

#include "core/base/fleet_datagram.h"
#include "core/fleet/envelope.h"

namespace holdfast::inline core {
namespace {

constexpr std::size_t kMaxUpwardBytes = 256 - kFleetIdsBytes - wire::FleetCaptions::kAddedBytes;
constexpr std::ptrdiff_t kStrikesUpward = kMaxUpwardBytes / sizeof(std::uint64_t);
constexpr std::size_t kPagesInAnswer = 8;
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

std::vector<wire::TranscriptPage> answer_downward(Instant now, const Transcript& transcript,
                                                  const wire::TranscriptRequest& request) {
  return transcript.answer(now, request, kPagesInAnswer, kMaxMessageBytes - sizeof(SessionId));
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
  const auto read_transcript = [&](const auto& part) {
    if (const auto request = exchange_.transcript().on_message(now, part))
      send_message(port_, from, {}, *request);
  };
  const auto give_transcript = [&](const wire::TranscriptRequest& request) {
    for (const wire::TranscriptPage& page : answer_downward(now, exchange_.transcript(), request))
      send_message(port_, from, {}, page);
  };
  const auto on_strike = [&](const wire::CaptionStrike& strike) {
    for (const std::uint64_t line : strike.lines) exchange_.transcript().strike(now, line);
  };
  return wire::dispatch<wire::FleetCaptions>(message, on_captions) ||
         wire::dispatch<wire::CaptionStrike>(message, on_strike) ||
         wire::dispatch<wire::FleetCaptionRequest>(message, on_request) ||
         wire::dispatch<wire::TranscriptSummary, wire::TranscriptPage>(message, read_transcript) ||
         wire::dispatch<wire::TranscriptRequest>(message, give_transcript);
}

void EncoderCaptions::announce(Instant now, std::span<const Address> receivers) {
  if (const std::optional<wire::Captions> captions = exchange_.announce(now)) {
    for (const Address& receiver : receivers)
      send_message(port_, receiver, {}, wire::FleetCaptions{*captions});
  }
  if (const std::optional<wire::TranscriptSummary> summary = exchange_.summarize(now)) {
    for (const Address& receiver : receivers) send_message(port_, receiver, {}, *summary);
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
  const auto on_strike = [&](const wire::CaptionStrike& strike) {
    std::ranges::copy_if(strike.lines, std::back_inserter(untold_strikes_),
                         [&](std::uint64_t line) { return transcript().strike(now, line); });
  };
  return wire::dispatch<wire::FleetCaptions>(message, on_captions) ||
         wire::dispatch<wire::CaptionStrike>(message, on_strike) ||
         wire::dispatch<wire::FleetCaptionRequest>(message, on_request) ||
         on_transcript_message(now, from, message);
}

// A parent that has restarted may have no other source than its children, who must keep to a trickle.
bool RelayCaptions::on_transcript_message(Instant now, const Address& from, ByteView message) {
  Transcript& transcript = exchange_.transcript();
  const auto is_from_child = [&] {
    const std::vector<Address> children = host_.children();
    return std::ranges::find(children, from) != children.end();
  };
  const auto reply = [&](const auto& answer) {
    if (is_from_child()) {
      send_message(host_, from, {}, answer);
    } else if (transcript_upward_.try_spend(now, 1)) {
      host_.send_upward(from, wire::write(answer).view());
    }
  };
  const auto on_summary = [&](const wire::TranscriptSummary& summary) {
    if (exchange_.is_ahead_of(summary) && !is_from_child()) {
      reply(transcript.summary());
    } else if (const auto request = transcript.on_message(now, summary)) {
      reply(*request);
    }
  };
  const auto on_page = [&](const wire::TranscriptPage& page) {
    if (const auto request = transcript.on_message(now, page)) reply(*request);
  };
  const auto on_request = [&](const wire::TranscriptRequest& request) {
    std::ranges::for_each(is_from_child() ? answer_downward(now, transcript, request)
                                          : transcript.answer(now, request, 1, kMaxUpwardBytes),
                          reply);
  };
  return wire::dispatch<wire::TranscriptSummary>(message, on_summary) ||
         wire::dispatch<wire::TranscriptPage>(message, on_page) ||
         wire::dispatch<wire::TranscriptRequest>(message, on_request);
}

bool RelayCaptions::on_viewer_message(Instant now, ConnectionId connection, ByteView message) {
  int count = 0;
  const auto answer = [&](const auto& make_messages) {
    if (now - second_began_at_ >= 1s) {
      second_began_at_ = now;
      viewers_requests_.clear();
    }
    count = ++viewers_requests_[connection];
    if (count > kMostAnswers) return;
    for (const auto& each : make_messages()) host_.send_to_viewer(connection, wire::write(each).view());
  };
  const auto for_captions = [&](const wire::CaptionRequest& request) {
    answer([&] {
      std::vector<wire::Captions> messages = log().answer(now, request);
      for (wire::Captions& each : messages) each = transcript().censored(std::move(each));
      return messages;
    });
  };
  const auto for_transcript = [&](const wire::TranscriptRequest& request) {
    answer([&] { return answer_downward(now, exchange_.transcript(), request); });
  };
  return (wire::dispatch<wire::CaptionRequest>(message, for_captions) ||
          wire::dispatch<wire::TranscriptRequest>(message, for_transcript)) &&
         count <= kFlood;
}

void RelayCaptions::tell_all(const auto& to_relays, const auto& to_viewers) {
  const wire::Writer message = wire::write(to_viewers);
  for (const Address& child : host_.children()) send_message(host_, child, {}, to_relays);
  for (const ConnectionId seat : host_.seats()) host_.send_to_viewer(seat, message.view());
}

Instant RelayCaptions::poll(Instant now) {
  if (const auto captions = exchange_.announce(now)) tell_all(wire::FleetCaptions{*captions}, *captions);
  if (const auto summary = exchange_.summarize(now)) tell_all(*summary, *summary);
  if (!untold_strikes_.empty() && transcript_upward_.try_spend(now, 1)) tell_strikes();
  Instant deadline = exchange_.deadline();
  if (!untold_strikes_.empty()) deadline = std::min(deadline, transcript_upward_.ready_at(1));
  for (std::size_t encoder = 0; encoder < deliveries_.size(); ++encoder) {
    const Delivery& delivery = deliveries_.at(encoder);
    const auto due_at = [&] { return std::max(delivery.due_at, delivery.allowance.ready_at(1)); };
    if (now >= due_at()) deliver(now, encoder);
    deadline = std::min(deadline, due_at());
  }
  return deadline;
}

// They would give the text to a relay that comes later. If this is lost, they find that they lack lines.
void RelayCaptions::tell_strikes() {
  const auto rest = untold_strikes_.begin() + std::min(std::ssize(untold_strikes_), kStrikesUpward);
  const wire::Writer message = wire::write(wire::CaptionStrike{{untold_strikes_.begin(), rest}});
  untold_strikes_.erase(untold_strikes_.begin(), rest);
  for (const Address& encoder : host_.encoders()) host_.send_upward(encoder, message.view());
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
  const wire::FleetCaptions message{.captions = transcript().censored(std::move(posts)),
                                    .proof = delivery.acknowledged.challenge,
                                    .are_posts = true};
  host_.send_upward(encoders[encoder], wire::write(message).view());
}

}  // namespace holdfast::inline core
