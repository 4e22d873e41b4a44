#include "core/relay/sections/sections.h"

#include <utility>

#include "core/fleet/holdings.h"

namespace holdfast::inline core {
namespace {

// Time for a round of a busy worker, and one of the trunk's.
constexpr Duration kAskAhead = 15ms;

}  // namespace

Sections::Sections(const RelayConfig& config, const Stream& stream, const FleetMap& map, Admission& admission,
                   RelayHost& host, Recorder& recorder, WorkerPort* workers)
    : stream_(stream),
      map_(map),
      admission_(admission),
      recorder_(recorder),
      workers_(workers),
      own_(config, stream, map, *this, host, recorder) {}

void Sections::open(WorkerIndex worker) {
  links_.emplace_back(worker);
  published_map_ = std::make_shared<FleetMap>(map_);
  has_news_ = true;
}

bool Sections::on_message(Instant now, WorkerIndex worker, ToTrunk message) {
  const auto link = std::ranges::find(links_, worker, &SectionLink::worker);
  // It was for an earlier trunk of this lecture.
  if (link == links_.end()) return false;
  auto* const content = &message.content;
  if (const auto* review = std::get_if<std::unique_ptr<SectionAnswer>>(content)) {
    link->hear(std::move(**review));
  } else if (const auto* request = std::get_if<std::unique_ptr<SeatRequest>>(content)) {
    SeatAnswer seat = answer(now, worker, (*request)->hello, (*request)->pass);
    seat.connection = (*request)->connection;
    if (seat.verdict.grants_seat()) ++link->seated;
    workers_->send_to_section(worker, {std::move(seat)});
  } else if (const auto* seat = std::get_if<SeatReturn>(content)) {
    --link->seated;
    take_back(worker, seat->occupant);
  } else if (const auto* note = std::get_if<Note>(content)) {
    (*note)(admission_);
  } else if (const auto& [epoch, requests] = std::get<SectionRequests>(*content);
             epoch == stream_.cache.epoch()) {
    link->requests = requests;
    return true;
  }
  return false;
}

std::optional<SeatVerdict> Sections::judge(Instant now, ConnectionId /*connection*/, const wire::Hello& hello,
                                           SeatPass pass) {
  return answer(now, 0, hello, pass).verdict;
}

SeatAnswer Sections::answer(Instant now, WorkerIndex worker, const wire::Hello& hello, SeatPass pass) {
  if (workers_ == nullptr) return {.verdict = {admission_.judge(now, hello, pass, seated())}};
  // Only a client that names two tabs gets here.
  if (viewers_.is_elsewhere(hello.viewer, worker))
    return {.verdict = {wire::Refusal{RefusalReason::kUnavailable}}};
  // It could not change its thread, so the other threads' room is of no use to it.
  if (hello.by_choice && hello.report.tenure != 0 && workers_->has_better_worker(worker, false))
    return {.verdict = {wire::Refusal{RefusalReason::kUnavailable}}};
  // A section looks for the pass among its own seats first.
  SeatVerdict verdict{.is_pass_in_use = pass != SeatPass{} && holders_.is_elsewhere(pass.holder, worker)};
  if (verdict.is_pass_in_use) pass = {};
  // One that the section counts must stay with it.
  verdict.must_redial = hello.report.tenure == 0 && admission_.free_seats(seated()) > 0 &&
                        workers_->has_better_worker(worker, pass != SeatPass{});
  if (!verdict.must_redial) verdict.refusal = admission_.judge(now, hello, pass, seated());
  const Occupant occupant{hello.viewer, holder_of(hello, pass)};
  if (verdict.grants_seat()) {
    viewers_.add(occupant.viewer, worker);
    holders_.add(occupant.holder, worker);
    workers_->count_seats(worker, 1);
  }
  return {.occupant = occupant, .verdict = std::move(verdict)};
}

void Sections::take_back(WorkerIndex worker, Occupant occupant) {
  if (workers_ == nullptr) return;
  viewers_.remove(occupant.viewer, worker);
  holders_.remove(occupant.holder, worker);
  workers_->count_seats(worker, -1);
}

void Sections::on_frame(const SharedFrame& frame) {
  for (SectionLink& link : links_) link.on_frame(frame);
  has_news_ = true;
}

void Sections::on_sound(Instant now) {
  own_.on_sound(now);
  has_news_ = true;
}

void Sections::on_upheaval(Instant now, Upheaval upheaval) {
  own_.on_upheaval(now, upheaval);
  for (SectionLink& link : links_) write_to(link, upheaval);
  has_news_ = true;
}

Instant Sections::publish(Instant now, Instant report_at, Instant lease_end) {
  if (links_.empty()) return kNever;
  lease_end_ = lease_end;
  const bool asks = asked_for_ != report_at && now + kAskAhead >= report_at;
  if (asks) {
    asked_for_ = report_at;
    published_map_ = std::make_shared<FleetMap>(map_);
  }
  if (std::exchange(has_news_, false) || asks) {
    for (SectionLink& link : links_) {
      const bool falls_out = link.falls_out(stream_.lag_limit);
      write_to(link, falls_out ? Upheaval::kMembersLost : Upheaval::kNone, asks);
    }
  }
  return asked_for_ == report_at ? kNever : report_at - kAskAhead;
}

void Sections::write_to(SectionLink& link, Upheaval upheaval, bool wants_answer) {
  if (upheaval != Upheaval::kNone) link.on_upheaval(upheaval);
  TrunkNews news{.state = static_cast<const StreamState&>(stream_),
                 .epoch = stream_.cache.epoch(),
                 .map = published_map_,
                 .lease_end = lease_end_,
                 .upheaval = upheaval,
                 .wants_answer = wants_answer,
                 .others = hearing_beside(&link),
                 .link_part = link_part_ * share_of(link.seated, link.waiting()),
                 .is_closed = is_closed(),
                 .stream_cap_mbps = stream_cap_mbps(),
                 .audience = audience(),
                 .room = room_beside(link.waiting()),
                 .to_move = to_move_of(link.worker(), link.seated)};
  if (link.address(news, stream_.cache))
    workers_->send_to_section(link.worker(), {std::make_unique<TrunkNews>(std::move(news))});
}

void Sections::set_link_part(Instant now, double part) {
  link_part_ = part;
  own_.viewers().turns().set_link_part(now, part * share_of(own_.seats().size(), own_.waiting()));
}

// Those that wait may want seats at any moment.
double Sections::share_of(std::size_t own_seated, std::size_t own_waiting) const {
  constexpr std::size_t kWaitingPerSeat = 16;
  return static_cast<double>((1 + own_seated) * kWaitingPerSeat + own_waiting) /
         static_cast<double>((1 + links_.size() + seated()) * kWaitingPerSeat + waiting());
}

wire::Holdings Sections::review(Instant now) {
  wire::Holdings holdings = own_.review(now, hearing_beside(nullptr));
  cited_.clear();
  for (SectionLink& link : links_) {
    if (const auto view = link.add_holdings(now, stream_, holdings))
      cited_.emplace_back(link.worker(), *view);
  }
  return holdings;
}

void Sections::record_citations() const {
  for (const auto& [worker, view] : cited_)
    recorder_.record({.kind = EventKind::kCited, .view = view, .count = worker});
}

void Sections::add_link_samples(LinkGauge::Sample& sum) {
  for (SectionLink& link : links_) link.add_link_sample(sum);
}

// Null stands for its own.
Hearing Sections::hearing_beside(const SectionLink* section) const {
  Hearing sum = section == nullptr ? Hearing{} : own_.hearing();
  for (const SectionLink& link : links_) {
    if (&link == section || link.is_left_out()) continue;
    sum.members += link.answer().hearing.members;
    sum.silent += link.answer().hearing.silent;
  }
  return sum;
}

bool Sections::has_members() {
  return own_.has_members() || !cited_.empty();
}

wire::Requests Sections::requests() const {
  wire::Requests sum = own_.requests();
  for (const SectionLink& link : links_) {
    sum.key = sum.key || link.requests.key;
    sum.anchor = sum.anchor || link.requests.anchor;
    sum.least_term = std::max(sum.least_term, link.requests.least_term);
  }
  return sum;
}

std::size_t Sections::seated() const {
  std::size_t sum = own_.seats().size();
  for (const SectionLink& link : links_) sum += link.seated;
  return sum;
}

std::size_t Sections::waiting() const {
  std::size_t sum = own_.waiting();
  for (const SectionLink& link : links_) sum += link.waiting();
  return sum;
}

std::vector<ConnectionId> Sections::seats() const {
  std::vector<ConnectionId> all = own_.seated_connections();
  for (const SectionLink& link : links_) std::ranges::copy(link.answer().seats, std::back_inserter(all));
  return all;
}

Vacancy Sections::room_beside(std::size_t own_waiting) const {
  return {admission_.free_seats(seated()), waiting() - own_waiting, admission_.seated_on_host(seated()),
          admission_.can_overfill(seated())};
}

std::size_t Sections::crowded() const {
  if (workers_ == nullptr) return 0;
  std::size_t sum = workers_->crowded(0, own_.seats().size());
  for (const SectionLink& link : links_) sum += workers_->crowded(link.worker(), link.seated);
  return sum;
}

// The crowded go first.
std::size_t Sections::to_move_of(WorkerIndex worker, std::size_t own_seated) const {
  const std::size_t moving = admission_.to_move(seated());
  if (moving == 0 || workers_ == nullptr) return moving;
  const std::size_t own_crowded = workers_->crowded(worker, own_seated);
  const std::size_t all_crowded = crowded();
  const std::size_t first = std::min(moving, all_crowded);
  return std::min(own_seated, part_of(first, own_crowded, all_crowded) +
                                  part_of(moving - first, own_seated - own_crowded, seated() - all_crowded));
}

KeyQueue Sections::key_queue(Instant now) const {
  KeyQueue sum = own_.key_queue(now);
  for (const SectionLink& link : links_) {
    sum.keys += link.answer().keys.keys;
    sum.owed += link.answer().keys.owed;
    sum.movable += link.answer().keys.movable;
    sum.waited_at = std::max(sum.waited_at, link.answer().keys.waited_at);
  }
  return sum;
}

void Sections::add_load(Load& load) const {
  own_.add_load(load);
  for (const SectionLink& link : links_) load += link.answer().status.own;
}

void Sections::describe(Instant now, RelayStatus& status) const {
  own_.describe(now, status);
  for (const SectionLink& link : links_) {
    const RelayStatus& more = link.answer().status;
    status.census += more.census;
    status.connections += more.connections;
    status.only_counted += more.only_counted;
    status.owes_release = status.owes_release || more.owes_release;
    status.redirects += more.redirects;
    status.sent_bytes += more.sent_bytes;
    status.repair_bytes += more.repair_bytes;
    status.dropped_connections += more.dropped_connections;
  }
}

}  // namespace holdfast::inline core
