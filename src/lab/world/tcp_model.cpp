#include "lab/world/tcp_model.h"

#include <algorithm>

namespace holdfast::inline lab {
namespace {

constexpr std::size_t kSegmentBytes = 1280;
constexpr std::size_t kInitialWindow = 10 * kSegmentBytes;
constexpr std::size_t kMaxUnsentBytes = std::size_t{64} << 10;
constexpr std::size_t kMaxSegmentsInFlight = 4096;
constexpr std::uint64_t kReorderingSegments = 3;
constexpr Duration kFirstTimeout = 1s;
constexpr Duration kLeastTimeout = 200ms;
constexpr int kMostBackOffs = 9;

std::size_t wire_bytes(const Bytes& message) {
  return kTcpHeaderBytes + kTcpFramingBytes + message.size();
}

}  // namespace

TcpEnd::TcpEnd(std::size_t window_bytes)
    : max_window_(std::max(window_bytes, kInitialWindow)), window_(kInitialWindow) {}

std::size_t TcpEnd::window_for(double mbps, Duration rtt) {
  return static_cast<std::size_t>(2 * mbps * 1e6 / 8 * to_seconds(rtt));
}

bool TcpEnd::send(Bytes message) {
  if (unsent_bytes_ >= kMaxUnsentBytes) return false;
  unsent_bytes_ += wire_bytes(message);
  unsent_.push_back(std::move(message));
  return true;
}

std::optional<Bytes> TcpEnd::take_message() {
  if (received_.empty()) return std::nullopt;
  Bytes message = std::move(received_.front());
  received_.pop_front();
  return message;
}

void TcpEnd::on_segment(TrueTime now, TcpSegment segment) {
  on_acknowledgement(now, segment);
  if (segment.number == 0) return;
  owes_acknowledgement_ = true;
  newest_ = segment.number;
  if (segment.number > complete_) early_.emplace(segment.number, std::move(segment.message));
  for (; !early_.empty() && early_.begin()->first == complete_ + 1; ++complete_) {
    received_.push_back(std::move(early_.extract(early_.begin()).mapped()));
  }
}

void TcpEnd::on_acknowledgement(TrueTime now, const TcpSegment& segment) {
  const std::uint64_t order_before = newest_arrived_order_;
  on_arrived(now, segment.newest, true);
  for (std::uint32_t bit = 0; bit < 64 && bit < segment.newest; ++bit) {
    if (((segment.before >> bit) & 1) != 0) on_arrived(now, segment.newest - 1 - bit, false);
  }
  for (; !flight_.empty() && first_in_flight_ <= segment.complete; ++first_in_flight_) {
    on_arrived(now, first_in_flight_, false);
    flight_.pop_front();
    timer_started_ = now;
    probed_ = false;
    timeouts_ = 0;
  }
  if (newest_arrived_order_ == order_before) return;
  for (Sent& sent : flight_) {
    if (!sent.repeated && sent.order > newest_arrived_order_) break;
    const bool overdue = round_trip_ && now - sent.at > *round_trip_ * 5 / 4;
    if (sent.order + (overdue ? 1 : kReorderingSegments) <= newest_arrived_order_) mark_lost(sent);
  }
}

void TcpEnd::on_arrived(TrueTime now, std::uint32_t number, bool just_now) {
  if (number < first_in_flight_ || number - first_in_flight_ >= flight_.size()) return;
  Sent& sent = flight_[number - first_in_flight_];
  if (sent.arrived) return;
  mark_lost(sent);
  --lost_count_;
  sent.lost = false;
  sent.arrived = true;
  window_ = std::min(max_window_, window_ + wire_bytes(sent.message));
  // An answer that comes this soon after a repeat is to the earlier copy.
  if (sent.repeated && round_trip_ && now - sent.at < *round_trip_ / 2) return;
  newest_arrived_order_ = std::max(newest_arrived_order_, sent.order);
  if (sent.repeated || !just_now) return;
  const Duration sample = now - sent.at;
  variation_ = round_trip_ ? (3 * variation_ + std::chrono::abs(sample - *round_trip_)) / 4 : sample / 2;
  round_trip_ = round_trip_ ? (7 * *round_trip_ + sample) / 8 : sample;
}

void TcpEnd::mark_lost(Sent& sent) {
  if (sent.arrived || sent.lost) return;
  sent.lost = true;
  ++lost_count_;
  flight_bytes_ -= wire_bytes(sent.message);
}

Duration TcpEnd::timeout() const {
  if (!round_trip_) return kFirstTimeout * (1 << timeouts_);
  const Duration full = *round_trip_ + std::max(kLeastTimeout, 4 * variation_);
  const bool may_probe = !probed_ && timeouts_ == 0 && flight_.size() > 1;
  return may_probe ? std::min(full, 2 * *round_trip_ + 2ms) : full * (1 << timeouts_);
}

TrueTime TcpEnd::deadline() const {
  return flight_.empty() ? kForever : timer_started_ + timeout();
}

void TcpEnd::on_timer(TrueTime now) {
  timer_started_ = now;
  if (round_trip_ && !probed_ && timeouts_ == 0 && flight_.size() > 1) {
    probed_ = true;
    mark_lost(flight_.back());
    return;
  }
  timeouts_ = std::min(timeouts_ + 1, kMostBackOffs);
  window_ = kSegmentBytes;
  for (Sent& sent : flight_) mark_lost(sent);
}

std::optional<TcpSegment> TcpEnd::take_segment(TrueTime now) {
  if (now >= deadline()) on_timer(now);
  if (flight_bytes_ < window_) {
    if (lost_count_ > 0) {
      const auto lost = std::ranges::find_if(flight_, &Sent::lost);
      lost->lost = false;
      lost->repeated = true;
      --lost_count_;
      return transmit(now, static_cast<std::size_t>(lost - flight_.begin()));
    }
    if (!unsent_.empty() && flight_.size() < kMaxSegmentsInFlight) {
      if (flight_.empty()) timer_started_ = now;
      unsent_bytes_ -= wire_bytes(unsent_.front());
      flight_.push_back({std::move(unsent_.front())});
      unsent_.pop_front();
      return transmit(now, flight_.size() - 1);
    }
  }
  if (owes_acknowledgement_) return acknowledgement();
  return std::nullopt;
}

TcpSegment TcpEnd::transmit(TrueTime now, std::size_t position) {
  Sent& sent = flight_[position];
  sent.at = now;
  sent.order = ++transmissions_;
  flight_bytes_ += wire_bytes(sent.message);
  TcpSegment segment = acknowledgement();
  segment.number = first_in_flight_ + static_cast<std::uint32_t>(position);
  segment.message = sent.message;
  return segment;
}

TcpSegment TcpEnd::acknowledgement() {
  owes_acknowledgement_ = false;
  TcpSegment segment{.complete = complete_, .newest = newest_};
  for (auto each = early_.lower_bound(std::max(newest_, 64U) - 64);
       each != early_.end() && each->first < newest_; ++each) {
    segment.before |= std::uint64_t{1} << (newest_ - 1 - each->first);
  }
  return segment;
}

TcpOverLink::TcpOverLink(const World& world, std::uint32_t viewer, RelayId relay, ViewerLink& link,
                         SharedLink* shared)
    : relay_(relay),
      propagation_(world.propagation(world.viewers()[viewer], relay)),
      link_(link),
      shared_(shared),
      viewer_end_(TcpEnd::window_for(world.viewers()[viewer].up_mbps, 2 * propagation_)),
      relay_end_(TcpEnd::window_for(world.viewers()[viewer].down_mbps, 2 * propagation_)) {}

TrueTime TcpOverLink::poll(TrueTime now) {
  transmit(now);
  while (!under_way_.empty() && under_way_.begin()->first <= now) {
    auto entry = under_way_.extract(under_way_.begin());
    arrive(now, entry.mapped().first, std::move(entry.mapped().second));
    transmit(now);
  }
  return std::min({viewer_end_.deadline(), relay_end_.deadline(),
                   under_way_.empty() ? kForever : under_way_.begin()->first});
}

void TcpOverLink::transmit(TrueTime now) {
  while (auto segment = relay_end_.take_segment(now)) {
    down_bytes_ += segment->shape().wire_bytes - kTcpHeaderBytes;
    under_way_.emplace(now + propagation_, std::pair{Leg::kToLink, std::move(*segment)});
  }
  while (const auto segment = viewer_end_.take_segment(now)) {
    for (const TrueTime at : link_.up(now, segment->shape(), relay_)) {
      under_way_.emplace(at + propagation_, std::pair{Leg::kToRelay, *segment});
    }
  }
}

void TcpOverLink::arrive(TrueTime now, Leg leg, TcpSegment segment) {
  if (leg != Leg::kToLink) {
    const bool is_down = leg == Leg::kToViewer;
    const Duration past_link = is_down ? Duration{} : propagation_;
    const auto out = link_.come_out(now - past_link, is_down ? Direction::kIn : Direction::kOut, relay_);
    if (out && *out + past_link > now) {
      under_way_.emplace(*out + past_link, std::pair{leg, std::move(segment)});
    } else if (out) {
      (is_down ? viewer_end_ : relay_end_).on_segment(now, std::move(segment));
    }
    return;
  }
  const std::optional<TrueTime> passed = shared_ != nullptr ? shared_->pass(now, segment.shape()) : now;
  if (!passed) return;
  for (const TrueTime at : link_.down(*passed, segment.shape(), relay_)) {
    under_way_.emplace(at, std::pair{Leg::kToViewer, segment});
  }
}

}  // namespace holdfast::inline lab
