#include "core/host/host.h"

#include <algorithm>
#include <utility>

#include "core/base/neighbours.h"
#include "core/base/saturating.h"
#include "core/fleet/fleet_map.h"
#include "core/fleet/holdings.h"
#include "core/fleet/lecture_port.h"
#include "core/host/mail.h"
#include "core/relay/admission/ledger.h"
#include "core/relay/admission/link_gauge.h"
#include "core/relay/link_share.h"
#include "core/wire/lecture_id.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kRetryAfter = 3s;
constexpr Duration kLastHandover = 5s;
// A trunk forks its seed by lower numbers.
constexpr std::uint64_t kFirstSectionFork = 100;

bool names(const LecturePlan& plan, RelayId relay) {
  return plan.relays.empty() || std::ranges::count(plan.relays, relay, &PlannedRelay::id) > 0;
}

std::vector<Address> encoders_of(const LecturePlan& plan) {
  std::vector<Address> encoders(plan.encoders.size());
  std::ranges::transform(plan.encoders, encoders.begin(), &EncoderSlot::address);
  return encoders;
}

// Its relays book at least equal parts of the class. A reserve only helps out.
std::uint32_t booked_here(const LecturePlan& plan, RelayId self, std::size_t listed) {
  if (std::ranges::count(plan.reserves, self) > 0) return 0;
  const auto relays = static_cast<std::uint32_t>(plan.relays.empty() ? listed : plan.relays.size());
  return relays == 0 ? 0 : plan.booked_seats / relays + (plan.booked_seats % relays == 0 ? 0 : 1);
}

// Every lecture reports the same room as free, so that is not added.
void add_lecture(RelayStatus& sum, const RelayStatus& more) {
  add_totals(sum, more);
  ThreadLoad mean{.seated = sum.own.members + sum.own.guests, .stream_cap_mbps = sum.stream_cap_mbps};
  if (mean.seated == 0 && more.own.members + more.own.guests > 0) sum.host_capacity = more.host_capacity;
  mean.add({.seated = more.own.members + more.own.guests, .stream_cap_mbps = more.stream_cap_mbps});
  sum.stream_cap_mbps = mean.stream_cap_mbps;
  sum.census += more.census;
  sum.own.members += more.own.members;
  sum.own.guests += more.own.guests;
  sum.own.lossy += more.own.lossy;
  sum.children += more.children;
  sum.connections += more.connections;
  sum.only_counted += more.only_counted;
  sum.drained = sum.drained && more.drained;
  sum.awaits_permit = sum.awaits_permit || more.awaits_permit;
}

}  // namespace

void add_totals(RelayStatus& sum, const RelayStatus& more) {
  sum.failed_parents += more.failed_parents;
  sum.stream_bytes += more.stream_bytes;
  sum.redirects += more.redirects;
  sum.sent_bytes += more.sent_bytes;
  sum.repair_bytes += more.repair_bytes;
  sum.dropped_connections += more.dropped_connections;
  sum.own.refusals += more.own.refusals;
  sum.own.freezes += more.own.freezes;
}

// A lecture's relay on this host.
class Host::Attachment final : private RelayHost, private WorkerPort {
 public:
  Attachment(Instant now, Host& host, const LecturePlan& plan)
      : id(plan.id),
        turn(host.turns_.push({kNever, id})),
        host_(host),
        port_(host.driver_, id),
        config_(host.config_for(plan)),
        relay_(now, config_, *this, host.driver_.recorder_for(id),
               host.budgets_.size() > 1 ? this : nullptr) {}

  void open_section(WorkerIndex worker) {
    auto opening = std::make_unique<Opening>(Opening{config_});
    opening->config.seed = Random(config_.seed).fork(kFirstSectionFork + worker).next();
    opening->config.ledger = nullptr;
    opening->config.link_gauge = nullptr;
    host_.driver_.send_to_worker(worker, {id, std::move(opening)});
    seated.try_emplace(worker);
    relay_.open_section(worker);
  }

  // The host goes on running, so a watcher who finds no other seat keeps this one.
  void look_at_drain(Instant now) {
    const RelayStatus status = relay_.status(now);
    const bool has_watchers = status.own.members + status.own.guests > 0;
    if (has_watchers) drain.put_off(now + kLastHandover);
    drain.look(now, status.drained && !has_watchers);
  }

  [[nodiscard]] Relay& relay() { return relay_; }

  const LectureId id;
  const Turns::handle_type turn;
  Drain drain;  // of this lecture alone, once its plan no longer names the host
  bool is_woken = false;
  std::map<WorkerIndex, int> seated;  // in each of its sections

 private:
  void send_to_server(const Address& to, ByteView head, ByteView body) override {
    port_.send_to_server(to, head, body);
  }
  void send_to_viewer(ConnectionId connection, ByteView head, ByteView body) override {
    host_.sent_bytes_ += head.size() + body.size();
    host_.driver_.send_to_viewer(connection, head, body);
  }
  [[nodiscard]] Duration round_length() const override { return host_.driver_.round_length(); }
  void keep_pace(Duration span) override { host_.driver_.keep_pace(span); }
  void hurry(Duration span) override { host_.driver_.hurry(span); }
  void close_viewer(ConnectionId connection) override {
    host_.connections_.erase(connection);
    host_.driver_.close_viewer(connection);
  }
  void visit_ended(const Visit& visit) override { host_.driver_.visit_ended(visit); }
  void set_berth_given_up(ConnectionId connection, bool is_given_up) override {
    if (const SharedBerth& berth = host_.connections_.at(connection).berth) berth->is_given_up = is_given_up;
  }
  void send_to_section(WorkerIndex worker, ToSection message) override {
    host_.driver_.send_to_worker(worker, {id, std::move(message)});
  }
  void count_seats(WorkerIndex worker, int change) override {
    seated[worker] += change;
    host_.config_.dispatcher->count_seats(worker, change);
  }
  [[nodiscard]] bool has_better_worker(WorkerIndex worker, bool for_watcher) const override {
    return host_.config_.dispatcher->has_better_worker(worker, for_watcher);
  }
  [[nodiscard]] std::size_t crowded(WorkerIndex worker, std::size_t own_seated) const override {
    const CpuBudget budget = host_.budgets_.at(worker).value_or(CpuBudget{});
    const std::size_t all = host_.config_.dispatcher->seated(worker);
    // The last watcher whom the dispatcher lets in is no excess.
    const bool is_thinning = budget.deepest_level < kDeepestLevel;
    if (!is_overfull(minus_or_zero(all, is_thinning ? 0 : 1), budget.seats, is_thinning)) return 0;
    return part_of(all - budget.seats, own_seated, all);
  }

  Host& host_;
  LecturePort port_;
  RelayConfig config_;
  Relay relay_;
};

Host::Host(HostConfig config, HostDriver& driver)
    : config_(std::move(config)),
      driver_(driver),
      random_(config_.relay.seed),
      usher_(driver),
      budgets_(config_.dispatcher->workers()) {
  if (!config_.relay.ledger) config_.relay.ledger = std::make_shared<Ledger>();
  if (!config_.relay.link_gauge)
    config_.relay.link_gauge = std::make_shared<LinkGauge>(config_.relay.egress_mbps);
  config_.relay.link = std::make_shared<HostLink>(config_.relay.egress_mbps);
}

Host::~Host() = default;

bool Host::is_planned_here(const LecturePlan& plan) const {
  return names(plan, config_.relay.id);
}

std::vector<Address> Host::neighbours_in(const LecturePlan& plan) const {
  std::vector<RelayId> ids;
  for (const PlannedRelay& relay : plan.relays) {
    if (relay.address != Address{}) ids.push_back(relay.id);
  }
  if (ids.empty()) return listed_relays_;
  std::vector<Address> neighbours;
  for (const RelayId id : pick_neighbours(config_.relay.id, ids))
    neighbours.push_back(std::ranges::find(plan.relays, id, &PlannedRelay::id)->address);
  return neighbours;
}

bool Host::is_superseded(LectureId id) const {
  const auto later = lectures_.upper_bound(id);
  return later != lectures_.end() && are_of_one_stream(later->first, id);
}

void Host::follow(Instant now, const LecturePlan& plan) {
  if (is_superseded(plan.id)) return;
  const auto place = lectures_.try_emplace(plan.id).first;
  Lecture& lecture = place->second;
  if (lecture.ends_at != kNever || lecture.plan.is_newer_than(plan)) return;
  const bool moves_encoders = plan.encoders != lecture.plan.encoders;
  lecture.plan = plan;
  if (lecture.attachment && moves_encoders &&
      plan.encoders.size() == lecture.attachment->relay().encoders().size())
    wake(*lecture.attachment).set_encoders(encoders_of(plan));
  if (place != lectures_.begin() && are_of_one_stream(std::prev(place)->first, plan.id))
    end(now, std::prev(place)->first);
  apply_plan(now, lecture);
}

void Host::apply_plan(Instant now, Lecture& lecture) {
  const LecturePlan& plan = lecture.plan;
  if (!lecture.attachment && is_planned_here(plan) && !drain_.has_begun()) attach(now, lecture);
  if (!lecture.attachment) return;
  Relay& relay = wake(*lecture.attachment);
  relay.set_booked_seats(booked_here(plan, config_.relay.id, config_.relay.listed.size()), plan.booked_seats);
  relay.set_voters(plan.round());
  relay.set_listed_relays(neighbours_in(plan));
  if (!is_planned_here(plan) && !lecture.attachment->drain.has_begun()) {
    lecture.attachment->drain.begin(now, config_.drain_timeout);
    relay.drain(now, config_.drain_timeout);
  } else if (is_planned_here(plan) && lecture.attachment->drain.has_begun() && !drain_.has_begun()) {
    lecture.attachment->drain = {};
    relay.call_off_drain(now);
  }
}

void Host::end(Instant now, LectureId id) {
  Lecture& lecture = lectures_[id];
  lecture.ends_at = std::min(lecture.ends_at, now + kLastFrames);
  if (lecture.attachment) wake(*lecture.attachment);
  forget_if_over(id);
}

// The next lecture of its stream shows that it is over.
void Host::forget_if_over(LectureId id) {
  if (lectures_.at(id).attachment || !is_superseded(id)) return;
  lectures_.erase(id);
  driver_.on_forgotten(id);
}

RelayConfig Host::config_for(const LecturePlan& plan) {
  RelayConfig config = config_.relay;
  // No two attachments may draw the same sessions.
  config_.relay.seed = random_.next();
  config.stream = plan.stream;
  config.lecture = plan.id;
  config.planned_kbps = plan.max_kbps;
  config.planned_guaranteed_kbps = plan.guaranteed_kbps;
  config.encoders = encoders_of(plan);
  for (const auto& [address, generation] : plan.encoders) config.appointed.push_back({generation, address});
  // An encoder that moved during the stream's last lecture stays moved, unless each lecture gets its own.
  const auto own = lectures_.find(plan.id);
  const Relay* last =
      !plan.is_replaceable && own != lectures_.begin() && are_of_one_stream(std::prev(own)->first, plan.id)
          ? relay(std::prev(own)->first)
          : nullptr;
  const std::vector<wire::Appointment> before = last == nullptr ? config.appointed : last->appointed();
  for (std::size_t slot = 0; slot < std::min(before.size(), config.appointed.size()); ++slot) {
    if (before[slot].generation > config.appointed[slot].generation) config.appointed[slot] = before[slot];
  }
  std::erase_if(config.listed, [&](const ListedContact& listed) { return !names(plan, listed.id); });
  return config;
}

void Host::attach(Instant now, Lecture& lecture) {
  lecture.attachment = std::make_unique<Attachment>(now, *this, lecture.plan);
  Relay& relay = lecture.attachment->relay();
  relay.set_cpu_budget(cpu_budget_);
  relay.set_reachable(is_reachable_);
  config_.dispatcher->set_carried(lecture.plan.id, true);
  driver_.on_attached(lecture.plan.id, relay);
}

void Host::detach(Instant now, Lecture& lecture) {
  const std::unique_ptr<Attachment> attachment = std::move(lecture.attachment);
  const LectureId id = attachment->id;
  attachment->relay().end_visits(now);
  add_totals(detached_, attachment->relay().status(now));
  driver_.on_detached(id);
  turns_.erase(attachment->turn);
  config_.dispatcher->set_carried(id, false);
  for (const auto& [worker, seated] : attachment->seated) {
    config_.dispatcher->count_seats(worker, -seated);
    if (worker != 0) driver_.send_to_worker(worker, {id, Closing{refusal_for(id)}});
  }
  std::vector<ConnectionId> left;
  for (const auto& [connection, owner] : connections_) {
    if (owner.attachment == attachment.get()) left.push_back(connection);
  }
  std::ranges::sort(left);
  for (const ConnectionId connection : left) {
    connections_.erase(connection);
    usher_.take(now, connection, id);
    usher_.tell(connection, refusal_for(id));
  }
}

Relay& Host::wake(Attachment& attachment) {
  if (!std::exchange(attachment.is_woken, true)) woken_.push_back(attachment.id);
  return attachment.relay();
}

void Host::wake_all(const std::function<void(Relay&, const LecturePlan&)>& change) {
  for (auto& [id, lecture] : lectures_) {
    if (lecture.attachment) change(wake(*lecture.attachment), lecture.plan);
  }
}

void Host::on_server_message(Instant now, LectureId id, const Address& from, ByteView datagram) {
  const auto found = lectures_.find(id);
  if (found != lectures_.end() && found->second.attachment)
    wake(*found->second.attachment).on_server_message(now, from, datagram);
}

void Host::on_viewer_opened(Instant now, LectureId id, ConnectionId connection, Carrier carrier,
                            SharedBerth berth) {
  const auto found = lectures_.find(id);
  if (found == lectures_.end() || !found->second.attachment) {
    usher_.take(now, connection, id);
    return;
  }
  connections_[connection] = {found->second.attachment.get(), std::move(berth)};
  wake(*found->second.attachment).on_viewer_opened(now, connection, carrier);
}

void Host::on_viewer_message(Instant now, ConnectionId connection, ByteView message) {
  if (const auto found = connections_.find(connection); found != connections_.end()) {
    wake(*found->second.attachment).on_viewer_message(now, connection, message);
    return;
  }
  const std::optional<LectureId> id = usher_.hear(now, connection);
  if (!id) return;
  // It was early, and the lecture has come since.
  if (relay(*id) != nullptr) {
    usher_.on_closed(connection);
    driver_.close_viewer(connection);
    return;
  }
  const wire::Refusal refusal = refusal_for(*id);
  wire::dispatch<wire::Hello>(message, [&](const wire::Hello& hello) {
    if (refusal.reason == RefusalReason::kElsewhere && !hello.waits)
      driver_.recorder_for(*id).record({.kind = EventKind::kRedirected, .viewer = hello.viewer});
  });
  usher_.tell(connection, refusal);
}

void Host::on_viewer_closed(Instant now, ConnectionId connection) {
  usher_.on_closed(connection);
  const auto found = connections_.find(connection);
  if (found == connections_.end()) return;
  Attachment& attachment = *found->second.attachment;
  connections_.erase(found);
  wake(attachment).on_viewer_closed(now, connection);
}

void Host::on_worker_message(Instant now, WorkerIndex worker, ToHost message) {
  if (const auto* budget = std::get_if<CpuBudget>(&message.content)) return set_cpu_budget(*budget, worker);
  const auto found = lectures_.find(message.lecture);
  Attachment* const attachment = found == lectures_.end() ? nullptr : found->second.attachment.get();
  if (auto* const content = std::get_if<ToTrunk>(&message.content)) {
    if (attachment != nullptr) wake(*attachment).on_section_message(now, worker, std::move(*content));
  } else if (attachment != nullptr) {
    wake(*attachment);
    attachment->open_section(worker);
  } else {
    driver_.send_to_worker(worker, {message.lecture, Closing{refusal_for(message.lecture)}});
  }
}

wire::Refusal Host::refusal_for(LectureId id) {
  const auto found = lectures_.find(id);
  if (is_superseded(id) || (found != lectures_.end() && found->second.ends_at != kNever))
    return {RefusalReason::kEnded};
  if (found == lectures_.end()) return {RefusalReason::kUnknownStream, kRetryAfter};
  return {RefusalReason::kElsewhere, kRetryAfter, carriers_of(id)};
}

std::vector<wire::Offer> Host::carriers_of(LectureId id) {
  const auto found = lectures_.find(id);
  if (found == lectures_.end()) return {};
  std::vector<ListedContact> carriers = config_.relay.listed;
  std::erase_if(carriers, [&](const ListedContact& each) {
    return each.id == config_.relay.id || !names(found->second.plan, each.id);
  });
  for (std::size_t at = 1; at < carriers.size(); ++at)
    std::swap(carriers[at], carriers[random_.below(at + 1)]);
  std::ranges::stable_partition(carriers,
                                [&](const ListedContact& each) { return each.site == config_.relay.site; });
  std::vector<wire::Offer> offers;
  for (const auto& [relay, site, contact] :
       std::span(carriers).first(std::min(carriers.size(), wire::kMaxOffers)))
    offers.push_back({relay, 1, contact, locate(site, {})});
  return offers;
}

Instant Host::poll(Instant now) {
  if (now > next_poll_at_) config_.relay.link_gauge->on_late(now - next_poll_at_);
  if (now >= next_sweep_at_) {
    next_sweep_at_ = now + 1s;
    config_.dispatcher->sweep(now);
  }
  while (!turns_.empty() && turns_.top().first <= now) {
    Attachment& attachment = *lectures_.at(turns_.top().second).attachment;
    turns_.update(attachment.turn, {kNever, attachment.id});
    wake(attachment);
  }
  // By index, since a lecture that attaches again joins the list.
  for (std::size_t at = 0; at < woken_.size(); ++at) run(now, woken_[at]);
  woken_.clear();
  usher_.poll(now);
  if (now >= drain_.deadline()) drain_.look(now, status(now).drained);
  const Instant due =
      std::min({turns_.empty() ? kNever : turns_.top().first, usher_.deadline(), drain_.deadline()});
  next_poll_at_ = std::max(due, now);
  return due;
}

void Host::run(Instant now, LectureId id) {
  Lecture& lecture = lectures_.at(id);
  Attachment& attachment = *lecture.attachment;
  attachment.is_woken = false;
  if (now >= attachment.drain.deadline()) attachment.look_at_drain(now);
  if (now < lecture.ends_at && !attachment.drain.is_over()) {
    const Instant due =
        std::min({attachment.relay().poll(now), lecture.ends_at, attachment.drain.deadline()});
    turns_.update(attachment.turn, {due, id});
    return;
  }
  detach(now, lecture);
  if (lecture.ends_at == kNever) apply_plan(now, lecture);
  forget_if_over(id);
}

void Host::set_listed_relays(std::vector<Address> relays) {
  listed_relays_ = std::move(relays);
  wake_all([&](Relay& relay, const LecturePlan& plan) { relay.set_listed_relays(neighbours_in(plan)); });
}

// One thread that is overloaded shuts no other's seats.
void Host::set_cpu_budget(CpuBudget budget, WorkerIndex worker) {
  budgets_.at(worker) = budget;
  config_.dispatcher->set_capacity(worker, budget.seats);
  // The first worker's come as often as any, and each wakes every lecture.
  if (worker != 0) return;
  const auto add = [](std::uint32_t& sum, std::uint32_t more) { sum += std::min(more, UINT32_MAX - sum); };
  cpu_budget_ = budget;
  // One that has never been woken has measured nothing, and is as the first would be with no trunks.
  CpuBudget unmeasured = budget;
  add(unmeasured.seats, budget.seats_lost_to_trunks);
  add(unmeasured.seats_for_now, budget.seats_lost_to_trunks / 2);
  for (WorkerIndex each = 1; each < budgets_.size(); ++each) {
    const CpuBudget measured = budgets_[each].value_or(unmeasured);
    config_.dispatcher->set_capacity(each, measured.seats);
    const CpuBudget other = measured.at_cap(budget.stream_cap_mbps);
    add(cpu_budget_.seats, other.seats);
    add(cpu_budget_.seats_for_now, other.seats_for_now);
    cpu_budget_.deepest_level = std::max(cpu_budget_.deepest_level, other.deepest_level);
    cpu_budget_.busy = std::max(cpu_budget_.busy, other.busy);
  }
  wake_all([&](Relay& relay, const LecturePlan& /*plan*/) {
    relay.set_cpu_budget(cpu_budget_, budget.deepest_level);
  });
}

ThreadLoad Host::load() const {
  ThreadLoad sum{.sent_bytes = sent_bytes_};
  for (const auto& [id, lecture] : lectures_) {
    if (!lecture.attachment) continue;
    sum.add(lecture.attachment->relay().own_load());
    ++sum.trunks;
  }
  return sum;
}

void Host::set_contact(const std::string& contact) {
  config_.relay.contact = contact;
  wake_all([&](Relay& relay, const LecturePlan& /*plan*/) { relay.set_contact(contact); });
}

void Host::set_reachable(bool is_reachable) {
  if (std::exchange(is_reachable_, is_reachable) == is_reachable) return;
  wake_all([&](Relay& relay, const LecturePlan& /*plan*/) { relay.set_reachable(is_reachable); });
}

void Host::begin_drain(Instant now) {
  if (drain_.has_begun()) return;
  drain_.begin(now, config_.drain_timeout);
  wake_all([&](Relay& relay, const LecturePlan& /*plan*/) { relay.drain(now, config_.drain_timeout); });
}

RelayStatus Host::status(Instant now) const {
  std::vector<RelayStatus> each;
  for (const auto& [id, lecture] : lectures_) {
    if (lecture.attachment) each.push_back(lecture.attachment->relay().status(now));
  }
  if (each.empty()) each.push_back({.drained = true});
  std::ranges::stable_partition(each, &RelayStatus::attached);
  RelayStatus sum = each.front();
  for (const RelayStatus& other : std::span(each).subspan(1)) add_lecture(sum, other);
  add_totals(sum, detached_);
  sum.capacity = sum.host_capacity;
  sum.draining = drain_.has_begun();
  sum.drained = sum.drained && sum.draining;
  return sum;
}

std::vector<LectureId> Host::carried() const {
  std::vector<LectureId> ids;
  for (const auto& [id, lecture] : lectures_) {
    if (lecture.attachment) ids.push_back(id);
  }
  return ids;
}

const Relay* Host::relay(LectureId id) const {
  const auto found = lectures_.find(id);
  return found == lectures_.end() || !found->second.attachment ? nullptr : &found->second.attachment->relay();
}

}  // namespace holdfast::inline core
