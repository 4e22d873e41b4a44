#include "core/repair/sender.h"

#include <utility>

namespace holdfast::inline core {
namespace {

constexpr std::size_t kMaxBurstPieces = 8;  // Firefox drops datagrams that come in larger batches
constexpr std::size_t kMaxLogged = 8192;    // older packets count as lost
constexpr Duration kLongestReordering = 80ms;
constexpr std::size_t kEnvelopeBytes = 76;  // a piece's header, QUIC, UDP and IP
constexpr double kPacketBytes = wire::kMaxPieceBytes + kEnvelopeBytes;
constexpr Duration kOutage = 150ms;  // with no answer
constexpr Duration kQueueAllowance = 120ms;
constexpr Duration kLongestFirstRoundTrip = 400ms;
// Past this the receiver is gone, or its answers are stuck in a queue that would make every frame stale.
constexpr Duration kOldestAnswer = 2200ms;
// Of TCP on a lossy link. A viewer that can has moved to WebTransport by then.
constexpr int kSlowStartRoundTrips = 10;

double burst_bytes(const RateController& rate) {
  // Viewers behind one short queue all begin a frame at once, and the same ones would always find it full.
  return std::clamp(rate.burst_bytes(), kPacketBytes, kMaxBurstPieces * kPacketBytes);
}

std::size_t packet_bytes(const Transfer& transfer) {
  return transfer.frame().layout().piece_bytes() + kEnvelopeBytes;
}

// Frames go in the order of their display, and a join key uses what they leave.
auto urgency(const FrameHeader& frame) {
  return std::pair(frame.kind == FrameKind::kJoinKey, frame.id);
}

bool is_join_key(const Transfer& transfer) {
  return transfer.frame().header().kind == FrameKind::kJoinKey;
}

bool is_owed(const Transfer& transfer) {
  return transfer.owed() > 0;
}

}  // namespace

Sender::Sender(const LinkProfile& profile)
    : profile_(profile),
      path_(profile.round_trip),
      rate_(profile.rate, profile.first_rate),
      pacer_(rate_.pace(), burst_bytes(rate_)),
      key_pacer_(profile.rate.ceiling, kMaxBurstPieces * kPacketBytes),
      allowance_(profile.extra_rate) {}

void Sender::start(const Clearance& clearance, const Transfer* earlier) {
  const auto later = std::find_if(transfers_.begin(), transfers_.end(), [&](const Transfer& each) {
    return urgency(each.frame().header()) > urgency(clearance.frame()->header());
  });
  allowance_.on_frame(*clearance.frame());
  const Path path = profile_.reliable ? Path({}) : path_for_parity();
  Transfer& transfer = *transfers_.emplace(later, ++transfers_started_, clearance.frame(), path);
  if (earlier != nullptr) transfer.go_on_from(*earlier, path);
}

const Transfer* Sender::find(const wire::FrameTag& tag) const {
  for (const Transfer& transfer : transfers_) {
    if (transfer.frame().tag() == tag) return &transfer;
  }
  return nullptr;
}

void Sender::limit_key_rate(Instant now, double bytes_per_second) {
  key_pacer_.reshape(now, bytes_per_second, kMaxBurstPieces * kPacketBytes);
}

void Sender::set_need(Instant now, double bytes_per_second) {
  rate_.set_need(bytes_per_second);
  repace(now);
}

void Sender::share_link(Instant now, bool is_shared) {
  if (std::exchange(is_link_shared_, is_shared) != is_shared) repace(now);
}

// What TCP has taken cannot be called back when the other sender's copy arrives.
void Sender::repace(Instant now) {
  const double share = is_link_shared_ && profile_.reliable ? 0.5 : 1;
  pacer_.reshape(now, share * rate_.pace(), burst_bytes(rate_));
}

bool Sender::owes_only_key() const {
  const auto next = std::ranges::find_if(transfers_, is_owed);
  return next != transfers_.end() && is_join_key(*next);
}

void Sender::on_arrivals(Instant now, SourceTime fleet_time, const wire::Arrivals& arrivals) {
  if (arrivals.newest < newest_arrived_ || arrivals.newest >= next_sequence()) return;
  echo_ = static_cast<wire::Echo>((arrivals.newest_at + arrivals.waited) / wire::kEchoTick % 256);
  mark_arrived(arrivals);
  if (arrivals.newest > newest_arrived_ && arrivals.newest >= first_logged_) learn(now, fleet_time, arrivals);
  while (!log_.empty() && first_logged_ <= newest_arrived_ &&
         (log_.front().fate == Fate::kArrived || log_.front().at + kLongestReordering < reached_at_)) {
    log_.pop_front();
    ++first_logged_;
  }
  const Path path = path_for_parity();
  for (Transfer& transfer : transfers_) transfer.top_up(path);
}

Path Sender::path_for_parity() const {
  return full_queue_.withholds_parity(last_progress_at_) ? Path({}) : path_;
}

void Sender::mark_arrived(const wire::Arrivals& arrivals) {
  std::uint64_t end = arrivals.newest + 1;
  for (const wire::Arrivals::Run& run : arrivals.runs) {
    if (end <= first_logged_) break;
    const std::uint64_t first = end - std::min<std::uint64_t>(run.arrived, end - first_logged_);
    for (std::uint64_t at = first; at < end; ++at) settle(log_[at - first_logged_], Fate::kArrived);
    end = first - std::min<std::uint64_t>(run.missing, first);
  }
}

// Accounts for every packet up to the newest that arrived: those not marked by now are lost.
void Sender::learn(Instant now, SourceTime fleet_time, const wire::Arrivals& arrivals) {
  reached_at_ = log_[arrivals.newest - first_logged_].at;
  Delivery delivery{.fleet_time = fleet_time,
                    .newest_sent_at = reached_at_,
                    .newest_arrived_at = arrivals.newest_at,
                    .round_trip = std::max<Duration>(now - reached_at_ - arrivals.waited, 100us)};
  std::size_t arrived = 0;
  std::size_t lost = 0;
  for (std::uint64_t at = std::max(newest_arrived_ + 1, first_logged_); at <= arrivals.newest; ++at) {
    Sent& sent = log_[at - first_logged_];
    settle(sent, Fate::kLost);
    const bool is_lost = sent.fate == Fate::kLost && late_.excuse(1) == 0;
    ++(is_lost ? lost : arrived);
    (is_lost ? delivery.lost_bytes : delivery.arrived_bytes) += sent.bytes;
    if (std::exchange(burst_sent_at_, sent.at) != sent.at) burst_arrived_bytes_ = 0;
    if (sent.fate == Fate::kArrived) burst_arrived_bytes_ += sent.bytes;
  }
  delivery.burst_bytes = burst_arrived_bytes_;
  outcomes_.arrived_bytes += delivery.arrived_bytes;
  outcomes_.lost_bytes += delivery.lost_bytes;
  newest_arrived_ = arrivals.newest;
  last_progress_at_ = now;

  // An answer that was held up by a stall or a break is no measure of the path.
  const Duration longest = path_.is_measured() ? 2 * path_.round_trip() + 50ms : kLongestFirstRoundTrip;
  path_.add_round_trip(now, std::min(delivery.round_trip, longest));
  path_.add_outcomes(arrived, lost);
  rate_.add(now, delivery, path_.loss());
  if (profile_.floor_may_fill_link)
    full_queue_.add(now, path_, delivery.round_trip, rate_.queue(), rate_.backward_queue());
  repace(now);

  unanswered_since_ = kNever;
  for (std::uint64_t at = newest_arrived_ + 1; at < next_sequence() && unanswered_since_ == kNever; ++at) {
    const Sent& sent = log_[at - first_logged_];
    const auto is_its = [&](const Transfer& each) {
      return each.number() == sent.transfer && awaits_answer(each);
    };
    if (std::any_of(transfers_.begin(), transfers_.end(), is_its)) unanswered_since_ = sent.at;
  }
}

void Sender::settle(Sent& sent, Fate fate) {
  if (sent.fate == fate || sent.fate == Fate::kArrived) return;
  const bool was_in_flight = sent.fate == Fate::kInFlight;
  sent.fate = fate;
  if (was_in_flight) {
    bytes_in_flight_ -= sent.bytes;
  } else {
    late_.add();
  }
  for (Transfer& transfer : transfers_) {
    if (transfer.number() != sent.transfer) continue;
    if (fate == Fate::kArrived) {
      transfer.on_arrived(sent.place, was_in_flight);
    } else {
      transfer.on_lost(sent.place);
    }
  }
}

std::uint64_t Sender::number_message(Instant now) {
  return log(now, 0, kEnvelopeBytes, {});
}

std::uint64_t Sender::log(Instant now, std::uint32_t transfer, std::size_t bytes, PiecePlace place) {
  if (log_.size() == kMaxLogged) {
    settle(log_.front(), Fate::kLost);
    log_.pop_front();
    ++first_logged_;
  }
  if (reached_at_ == kLongAgo) reached_at_ = last_progress_at_ = first_sent_at_ = now;
  log_.push_back({now, transfer, static_cast<std::uint16_t>(bytes), place, Fate::kInFlight});
  bytes_in_flight_ += bytes;
  last_sent_at_ = now;
  return profile_.sequence_base + next_sequence() - 1;
}

void Sender::send(Instant now, PieceSink& sink) {
  if (burst_due() <= now) {
    Transfer& transfer = *std::find_if(transfers_.begin(), transfers_.end(), is_owed);
    emit(now, transfer, burst_pieces(transfer), sink);
  } else if (probe_due() <= now) {
    if (Transfer* chosen = choose_probe()) emit(now, *chosen, 1, sink);
  }
}

// The newest spine frame is what the receiver needs most if the link has been down. A viewer gets the newest
// inner frame too, which is smaller and so is its first picture.
Transfer* Sender::choose_probe() {
  const FrameKind wanted = is_in_outage() && next_sequence() % 3 == 0 ? FrameKind::kInner : FrameKind::kSpine;
  Transfer* chosen = nullptr;
  for (Transfer& transfer : transfers_) {
    const FrameKind kind = transfer.frame().header().kind;
    const bool is_wanted = (kind == FrameKind::kAnchor ? FrameKind::kSpine : kind) == wanted;
    if (is_wanted ? !transfer.is_delivered() : chosen == nullptr && awaits_answer(transfer))
      chosen = &transfer;
  }
  return chosen;
}

void Sender::emit(Instant now, Transfer& transfer, std::size_t pieces, PieceSink& sink) {
  const CutFrame& frame = transfer.frame();
  sink.on_burst(frame, pieces * frame.layout().piece_bytes(), transfer.is_repairing());
  const auto bytes = static_cast<double>(pieces * packet_bytes(transfer));
  pacer_.spend(now, bytes);
  allowance_.spend(now, bytes);
  if (is_join_key(transfer)) key_pacer_.spend(now, bytes);
  if (awaits_answer(transfer)) unanswered_since_ = std::min(unanswered_since_, now);
  for (std::size_t count = 0; count < pieces; ++count) {
    const PiecePlace place = transfer.take_piece();
    const wire::Piece head{.sequence = log(now, transfer.number(), packet_bytes(transfer), place),
                           .echo = echo_,
                           .frame = frame.tag(),
                           .frame_bytes = frame.bytes(),
                           .block = place.block,
                           .index = place.index};
    sink.send(wire::write(head).view(), frame.piece(place.block, place.index));
  }
}

std::size_t Sender::burst_pieces(const Transfer& transfer) const {
  const auto fitting = static_cast<std::size_t>(burst_bytes(rate_)) / packet_bytes(transfer);
  return std::min({transfer.owed(), fitting, kMaxBurstPieces});
}

Instant Sender::burst_due() const {
  const auto next = std::find_if(transfers_.begin(), transfers_.end(), is_owed);
  const double window = bytes_per_second() * to_seconds(path_.least_round_trip() + kQueueAllowance);
  if (next == transfers_.end() || static_cast<double>(bytes_in_flight_) > window + 2 * kPacketBytes)
    return kNever;
  if (!path_.is_measured() && bytes_in_flight_ >= profile_.first_window) return kNever;
  if (is_unanswered(last_sent_at_)) return kNever;
  const auto bytes = static_cast<double>(burst_pieces(*next) * packet_bytes(*next));
  return std::max({pacer_.ready_at(bytes), allowance_.ready_at(bytes),
                   is_join_key(*next) ? key_pacer_.ready_at(bytes) : kLongAgo});
}

// When answers are overdue, useful pieces keep flowing. A long link gets more, so that a frame is whole soon
// after an outage ends, without the round trip that it would take to learn of the end.
Instant Sender::probe_due() const {
  const auto is_open = [&](const Transfer& transfer) { return awaits_answer(transfer); };
  // A link that has never answered may be a full queue, which probes would only feed.
  if (profile_.reliable || !path_.is_measured() || unanswered_since_ == kNever) return kNever;
  if (std::ranges::none_of(transfers_, is_open)) return kNever;
  const Duration patience = profile_.feedback_delay + path_.variation();
  const Instant due = std::max({unanswered_since_ + path_.round_trip() + patience,
                                last_progress_at_ + patience, last_sent_at_ + probe_spacing(),
                                pacer_.ready_at(kPacketBytes), allowance_.ready_at(kPacketBytes)});
  return is_unanswered(due) ? kNever : due;
}

Duration Sender::probe_spacing() const {
  const Duration usual =
      std::clamp<Duration>(Duration{500'000'000 / (path_.round_trip().count() + 1)}, 4ms, 8ms);
  return is_in_outage() ? usual / 2 : usual;
}

bool Sender::is_in_outage() const {
  return !profile_.answers_leaves && last_sent_at_ > last_progress_at_ + kOutage;
}

bool Sender::is_starting_slowly(Instant now) const {
  return profile_.reliable && now - kSlowStartRoundTrips * path_.least_round_trip() < first_sent_at_;
}

bool Sender::is_unanswered(Instant at) const {
  return reached_at_ != kLongAgo && at > reached_at_ + kOldestAnswer;
}

bool Sender::awaits_answer(const Transfer& transfer) const {
  return !transfer.is_delivered() && (profile_.answers_leaves || !transfer.frame().header().is_leaf());
}

Instant Sender::deadline() const {
  return std::min(burst_due(), probe_due());
}

Duration Sender::backlog() const {
  std::size_t bytes = 0;
  for (const Transfer& transfer : transfers_) {
    if (!is_join_key(transfer)) bytes += transfer.owed() * packet_bytes(transfer);
  }
  return from_seconds(static_cast<double>(bytes) / bytes_per_second());
}

}  // namespace holdfast::inline core
