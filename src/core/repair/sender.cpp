#include "core/repair/sender.h"

#include <cmath>
#include <span>
#include <tuple>
#include <utility>

#include "core/base/prefetch.h"
#include "core/repair/piece_head.h"

namespace holdfast::inline core {
namespace {

constexpr std::size_t kMaxLogged = 8192;  // older packets count as lost
constexpr std::size_t kForgottenAtOnce = 256;
constexpr Duration kLongestReordering = 80ms;
constexpr std::size_t kEnvelopeBytes = 76;  // a piece's header, QUIC, UDP and IP
constexpr double kPacketBytes = wire::kMaxPieceBytes + kEnvelopeBytes;
constexpr Duration kOutage = 150ms;  // with no answer
constexpr Duration kLongestBreak = 1500ms;
constexpr Duration kShortRoundTrip = 30ms;
constexpr Duration kQueueAllowance = 120ms;
constexpr Duration kLongestFirstRoundTrip = 400ms;
// Past this the receiver is gone, or its answers are stuck in a queue that would make every frame stale.
constexpr Duration kOldestAnswer = 2200ms;
// Of TCP on a lossy link. A viewer that can has moved to WebTransport by then.
constexpr int kSlowStartRoundTrips = 10;
// After 100 ms of silence a viewer turns to its spare, which one lost packet must not cause.
constexpr Duration kLongestPause = 40ms;
// Two frames apart, and a little more. A batch is seldom lost whole, and is then soon followed by a probe.
constexpr Duration kLongestPauseAfterBatch = 75ms;
// The kernel takes a batch as one only if its packets have one size. A frame is padded by no more to fit.
constexpr std::size_t kMostPadding = 600;
// A round of the server's. One that is any later has stalled, and would fill the links' queues by making up
// for it.
constexpr Duration kLongestMadeUp = 8ms;

double burst_bytes(const RateController& rate) {
  // Viewers behind one short queue all begin a frame at once, and the same ones would always find it full.
  return std::clamp(rate.burst_bytes(), kPacketBytes, kShortBurst * kPacketBytes);
}

std::size_t packet_bytes(const Transfer& transfer) {
  return transfer.frame().layout().piece_bytes() + kEnvelopeBytes;
}

std::size_t message_bytes(const Transfer& transfer) {
  return PieceHead(transfer.frame()).size() + transfer.frame().layout().piece_bytes();
}

// Frames go in the order of their display, and a join key uses what they leave.
auto urgency(const FrameHeader& frame, bool is_spine_first) {
  return std::tuple(is_spine_first && !frame.on_spine(), is_copy(frame.kind), frame.id);
}

bool is_join_key(const Transfer& transfer) {
  return is_copy(transfer.frame().header().kind);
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
      key_rate_(profile.rate.ceiling),
      key_pacer_(key_rate_, kShortBurst * kPacketBytes),
      allowance_(profile.extra_rate) {}

void Sender::start(const Clearance& clearance, const Transfer* earlier) {
  const auto later = std::find_if(transfers_.begin(), transfers_.end(), [&](const Transfer& each) {
    return urgency(each.frame().header(), is_shifted_) > urgency(clearance.frame()->header(), is_shifted_);
  });
  allowance_.on_frame(*clearance.frame());
  if (std::ranges::none_of(transfers_, is_owed)) late_from_ = kNever;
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
  key_rate_ = bytes_per_second;
  key_pacer_.reshape(now, bytes_per_second, kShortBurst * kPacketBytes);
}

void Sender::set_need(Instant now, double bytes_per_second) {
  rate_.set_need(bytes_per_second);
  repace(now);
}

void Sender::hold_rate(Instant now, double bytes_per_second) {
  rate_.hold(bytes_per_second);
  repace(now);
}

void Sender::share_link(Instant now, bool is_shared) {
  if (std::exchange(is_link_shared_, is_shared) != is_shared) repace(now);
}

// What TCP has taken cannot be called back when the other sender's copy arrives.
double Sender::pace() const {
  return (is_link_shared_ && profile_.reliable ? 0.5 : 1) * rate_.pace();
}

void Sender::repace(Instant now) {
  pacer_.reshape(now, pace(), burst_bytes(rate_));
}

bool Sender::owes_only_key() const {
  const auto next = std::ranges::find_if(transfers_, is_owed);
  return next != transfers_.end() && is_join_key(*next);
}

double Sender::key_left() const {
  const auto key = std::ranges::find_if(transfers_, is_join_key);
  return key == transfers_.end() ? 1 : key->part_missing();
}

void Sender::on_arrivals(Instant now, SourceTime fleet_time, const wire::Arrivals& arrivals) {
  if (arrivals.newest < newest_arrived_ || arrivals.newest >= next_sequence()) return;
  echo_ = static_cast<wire::Echo>((arrivals.newest_at + arrivals.waited) / wire::kEchoTick % 256);
  mark_arrived(arrivals);
  if (arrivals.newest > newest_arrived_ && arrivals.newest >= first_logged_) learn(now, fleet_time, arrivals);
  std::size_t forgotten = 0;
  while (forgotten < log_.size() && first_logged_ + forgotten <= newest_arrived_ &&
         (log_[forgotten].fate == Fate::kArrived || log_[forgotten].at + kLongestReordering < reached_at_))
    ++forgotten;
  forget(forgotten);
  const Path path = path_for_parity();
  for (Transfer& transfer : transfers_) transfer.top_up(path);
}

void Sender::forget(std::size_t oldest) {
  log_.erase(log_.begin(), log_.begin() + static_cast<std::ptrdiff_t>(oldest));
  first_logged_ += oldest;
}

void Sender::prefetch() const {
  prefetch_bytes(log_.data(), std::min(log_.capacity(), 2 * kShortBurst) * sizeof(Sent));
  prefetch_bytes(transfers_.data(), std::min<std::size_t>(transfers_.capacity(), 2) * sizeof(Transfer));
}

void Sender::prefetch_link() const {
  prefetch_bytes(&profile_.longest_batch, sizeof(path_) + sizeof(room_));
  prefetch_bytes(&last_sent_at_, sizeof(last_sent_at_));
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
    if (std::exchange(burst_sent_at_, sent.at) != sent.at) burst_packets_ = burst_arrived_bytes_ = 0;
    room_.add_packet(burst_packets_++, is_lost);
    if (sent.fate == Fate::kArrived) burst_arrived_bytes_ += sent.bytes;
  }
  delivery.burst_bytes = burst_arrived_bytes_;
  outcomes_.arrived_bytes += delivery.arrived_bytes;
  outcomes_.lost_bytes += delivery.lost_bytes;
  newest_arrived_ = arrivals.newest;
  last_progress_at_ = now;

  // An answer that was held up by a stall or a break is no measure of the path.
  const Duration longest = path_.is_measured() ? 2 * path_.round_trip() + 50ms : kLongestFirstRoundTrip;
  // The receiver has found its link to be long, so the first answer was not held up after all.
  if (is_shifted_ && path_.least_round_trip_ever() == kLongestFirstRoundTrip)
    path_ = Path(delivery.round_trip);
  path_.add_round_trip(now, std::min(delivery.round_trip, longest));
  path_.add_outcomes(arrived, lost);
  rate_.add(now, delivery, path_.loss());
  // Further away the gate holds each leaf until after the next frame has left.
  const bool is_fast = rate_.is_fast(now) && path_.least_round_trip() < kFarRoundTrip;
  room_.add_answer(now, own_queue_ + rate_.queue_before(delivery.burst_bytes), is_fast);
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
    for (Sent& sent : std::span(log_).first(kForgottenAtOnce)) settle(sent, Fate::kLost);
    forget(kForgottenAtOnce);
  }
  if (reached_at_ == kLongAgo) reached_at_ = last_progress_at_ = first_sent_at_ = now;
  log_.push_back(Sent{now, transfer, place, static_cast<std::uint16_t>(bytes), Fate::kInFlight});
  bytes_in_flight_ += bytes;
  last_sent_at_ = now;
  return profile_.sequence_base + next_sequence() - 1;
}

void Sender::send(Instant now, PieceSink& sink) {
  if (burst_due() <= now) {
    send_burst(now, sink);
  } else if (probe_due() <= now) {
    if (Transfer* chosen = choose_probe()) emit(now, *chosen, 1, 0, sink);
  }
}

void Sender::send_burst(Instant now, PieceSink& sink) {
  const double missed = missed_bytes(now);
  const Burst burst = next_burst(missed);
  const auto parts = std::span(burst.parts).first(burst.count);
  std::size_t widest = 0;
  for (const Burst::Part& part : parts) widest = std::max(widest, message_bytes(transfers_[part.transfer]));
  for (const Burst::Part& part : parts) {
    Transfer& transfer = transfers_[part.transfer];
    const std::size_t lacking = widest - message_bytes(transfer);
    // The last packet of a batch may be shorter.
    const bool is_last_packet = &part == &parts.back() && part.pieces == 1;
    const bool pads = !is_last_packet && lacking * part.pieces <= kMostPadding;
    emit(now, transfer, part.pieces, pads ? lacking : 0, sink);
  }
  // Some pause always follows, or two bursts would reach the receiver as one.
  const double made_up = std::min(missed, static_cast<double>(burst.bytes) - burst_bytes(rate_) / 2);
  if (made_up > 0) {
    pacer_.spend(now, -made_up);
    if (is_join_key(transfers_[parts[0].transfer])) key_pacer_.spend(now, -made_up);
  }
  late_from_ = burst_due();
  if (late_from_ == kNever) return;
  late_from_ = std::max(
      {late_from_, pacer_.ready_at(HUGE_VAL), owes_only_key() ? key_pacer_.ready_at(HUGE_VAL) : kLongAgo});
}

// What the pace would have let go since the pacers were full, had the server come round in time.
double Sender::missed_bytes(Instant now) const {
  if (now - own_queue_ <= late_from_) return 0;
  const double rate = owes_only_key() ? std::min(pace(), key_rate_) : pace();
  return rate * to_seconds(std::min(now - own_queue_ - late_from_, kLongestMadeUp));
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

void Sender::emit(Instant now, Transfer& transfer, std::size_t pieces, std::size_t padding, PieceSink& sink) {
  const CutFrame& frame = transfer.frame();
  sink.on_burst(frame, pieces * frame.layout().piece_bytes(), transfer.is_repairing());
  const auto bytes = static_cast<double>(pieces * (packet_bytes(transfer) + padding));
  last_piece_at_ = now;
  pacer_.spend(now, bytes);
  allowance_.spend(now, bytes);
  if (is_join_key(transfer)) key_pacer_.spend(now, bytes);
  if (awaits_answer(transfer)) unanswered_since_ = std::min(unanswered_since_, now);
  PieceHead head(frame, echo_, padding);
  for (std::size_t count = 0; count < pieces; ++count) {
    const PiecePlace place = transfer.take_piece();
    const std::uint64_t sequence = log(now, transfer.number(), packet_bytes(transfer) + padding, place);
    sink.send(head.of(sequence, place), frame.piece(place.block, place.index));
  }
}

// A batch holds all that is owed, or there is none. So a new slide, which everyone on a shared link is sent
// at once, still goes in short bursts.
Sender::Burst Sender::next_burst(double missed_bytes) const {
  Burst whole;
  std::size_t pieces = 0;
  bool fits = sends_batches();
  for (std::size_t at = 0; at < transfers_.size() && (fits || whole.count == 0); ++at) {
    const Transfer& transfer = transfers_[at];
    if (!is_owed(transfer)) continue;
    pieces += transfer.owed();
    // A key has a pace of its own.
    fits = fits && pieces <= std::min(profile_.longest_batch, kLongBurst) && !is_join_key(transfer);
    whole.parts[whole.count++] = {at, transfer.owed()};
    whole.bytes += transfer.owed() * packet_bytes(transfer);
    if (whole.count == whole.parts.size()) break;
  }
  if (fits) return whole;
  const Transfer& first = transfers_[whole.parts[0].transfer];
  pieces = std::min({first.owed(),
                     static_cast<std::size_t>(burst_bytes(rate_) + missed_bytes) / packet_bytes(first),
                     missed_bytes > 0 ? longest_burst() : kShortBurst});
  return {.parts = {{{whole.parts[0].transfer, pieces}}}, .count = 1, .bytes = pieces * packet_bytes(first)};
}

Instant Sender::burst_due() const {
  const auto next = std::find_if(transfers_.begin(), transfers_.end(), is_owed);
  const double window = bytes_per_second() * to_seconds(path_.least_round_trip() + kQueueAllowance);
  if (next == transfers_.end() || static_cast<double>(bytes_in_flight_) > window + 2 * kPacketBytes)
    return kNever;
  if (!path_.is_measured() && bytes_in_flight_ >= profile_.first_window) return kNever;
  if (is_unanswered(last_sent_at_)) return kNever;
  const auto bytes = static_cast<double>(next_burst().bytes);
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
  // Behind a long queue answers are late with nothing lost, and probes would keep it long.
  if (!profile_.answers_leaves && rate_.queue() > kQueueAllowance)
    return std::min(rate_.queue() / 4, kOutage);
  const Duration usual =
      std::max(std::clamp<Duration>(Duration{500'000'000 / (path_.round_trip().count() + 1)}, 4ms, 8ms),
               from_seconds(kPacketBytes / stream_rate_));
  if (!is_in_outage()) return usual;
  // A probe saves the round trip that it would take to learn of the outage's end. That is worth little on a
  // short link, and nothing once the break is too long to be mended unseen.
  const bool is_worth_it =
      path_.round_trip() > kShortRoundTrip && last_sent_at_ < last_progress_at_ + kLongestBreak;
  return is_worth_it || !is_in_crowd_ ? usual / 2 : kLongestPause / 2;
}

bool Sender::is_in_outage() const {
  return !profile_.answers_leaves && last_sent_at_ > last_progress_at_ + kOutage;
}

bool Sender::is_slowed_by(Duration round) const {
  if (is_unanswered(last_sent_at_)) return false;
  if (is_in_outage()) return probe_due() != kNever && probe_spacing() < round;
  // A link that has held the rate down may have a policer, which a doubled burst would overdraw.
  const bool is_held_down = rate_.pace() < profile_.rate.usual / 2;
  const bool outruns_bursts =
      pace() * to_seconds(round) > static_cast<double>(longest_burst() - 1) * kPacketBytes;
  return (is_held_down || outruns_bursts) && std::ranges::any_of(transfers_, is_owed);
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

Instant Sender::pause_ends_at() const {
  const bool follows_batch = sends_batches() && last_piece_at_ == last_sent_at_;
  return last_sent_at_ + (follows_batch ? kLongestPauseAfterBatch : kLongestPause);
}

Duration Sender::backlog() const {
  std::size_t bytes = 0;
  for (const Transfer& transfer : transfers_) {
    if (!is_join_key(transfer)) bytes += transfer.owed() * packet_bytes(transfer);
  }
  return from_seconds(static_cast<double>(bytes) / bytes_per_second());
}

}  // namespace holdfast::inline core
