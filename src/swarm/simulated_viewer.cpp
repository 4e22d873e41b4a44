#include "swarm/simulated_viewer.h"

#include <cmath>

namespace holdfast {
namespace {

constexpr Duration kReviewPeriod = 100ms;
// A page with no picture asks the join endpoint again this often.
constexpr Duration kContactsLife = 2s;

Duration scaled(Duration span, double factor) {
  return Duration{static_cast<std::int64_t>(std::ceil(static_cast<double>(span.count()) * factor))};
}

Standing standing_of(const ViewerStatus& status) {
  if (status.seated) return status.state == ViewerState::kLive ? Standing::kWatching : Standing::kSeated;
  return status.state == ViewerState::kRefused ? Standing::kRefused : Standing::kUnseated;
}

}  // namespace

SimulatedViewer::SimulatedViewer(ThreadCommons& thread, const ViewerPlan& plan, SharedLink* shared_link,
                                 Outputs outputs)
    : device_{thread, plan, shared_link, outputs.wake_at, ViewerLink(thread.swarm.world, plan.index)},
      outputs_(outputs),
      born_at_(plan.join_at),
      leave_at_(plan.leave_at) {
  device_.wake_at = born_at_;
}

void SimulatedViewer::run(TrueTime now) {
  now_ = now;
  std::erase_if(connections_, [now](const Open& open) { return open.ends <= now; });
  for (const Open& open : connections_) {
    if (open.connection) open.connection->move_network(now);
  }
  if (now >= leave_at_) {
    if (core_ && !device_.plan.leaves_silently && now >= device_.stall.until()) core_->leave(own_time());
    vanish();
    born_at_ = leave_at_ = kForever;
  }
  TrueTime wake = std::min(leave_at_, now < device_.stall.until() ? device_.stall.until() : run_code());
  for (const Open& open : connections_) {
    wake = std::min({wake, open.ends, open.connection ? open.connection->network_due() : kForever});
  }
  device_.wake_at = wake;
}

TrueTime SimulatedViewer::run_code() {
  if (now_ >= born_at_) be_born();
  if (!core_) return born_at_;
  catch_up_with_events();
  for (Open& open : connections_) {
    if (open.connection) {
      open.connection->deliver(now_);
    } else if (open.ends == kForever) {
      on_closed(open.id);
    }
  }
  if (now_ >= review_at_) review();
  if (now_ >= poll_at_) poll_core();
  TrueTime wake = hidden_ ? hidden_until_ : kForever;
  for (const Open& open : connections_) {
    if (open.connection) wake = std::min(wake, open.connection->poll(now_));
  }
  return std::min(wake, poll_at_);
}

void SimulatedViewer::catch_up_with_events() {
  if (now_ >= rebind_at_) {
    rebind_at_ = kForever;
    for (const Open& open : connections_) {
      if (open.connection && open.ends == kForever) open.connection->rebind();
    }
  }
  if (hidden_ != (now_ < hidden_until_)) {
    hidden_ = !hidden_;
    core_->set_visible(!hidden_);
    poll_at_ = now_;
  }
  if (std::exchange(decoder_lost_, false)) {
    core_->on_decoder_lost(own_time());
    poll_at_ = now_;
  }
}

void SimulatedViewer::poll_core() {
  poll_at_ = true_time(core_->poll(own_time()));
  if (decoder_free_ > now_) poll_at_ = std::min(poll_at_, decoder_free_);
  if (hidden_ && poll_at_ < kForever) {
    poll_at_ = (std::max(poll_at_, now_) / kHiddenTimerPeriod + 1) * kHiddenTimerPeriod;
  }
  // The next turn tells the core of a contact that led nowhere.
  const auto failed = [](const Open& open) { return !open.connection && open.ends == kForever; };
  if (std::ranges::any_of(connections_, failed)) poll_at_ = now_;
}

void SimulatedViewer::review() {
  review_at_ = now_ + kReviewPeriod;
  const Standing standing = standing_of(core_->status(own_time()));
  outputs_.standing.store(standing, std::memory_order_relaxed);
  if (standing == Standing::kWatching) {
    contacts_stale_at_ = now_ + kContactsLife;
  } else if (now_ >= contacts_stale_at_) {
    contacts_stale_at_ = now_ + kContactsLife;
    core_->add_contacts(device_.thread.swarm.directory.contacts(device_.plan.contacts));
    poll_at_ = now_;
  }
}

void SimulatedViewer::be_born() {
  const SwarmCommons& swarm = device_.thread.swarm;
  const ViewerPlan& plan = device_.plan;
  const ViewerConfig config{.id = viewer_id(plan.index, lives_),
                            .seed = swarm.world.node_seed(Party::viewer(plan.index), lives_),
                            .contacts = swarm.directory.contacts(plan.contacts),
                            .retry_min = plan.retry_min,
                            .retry_max = plan.retry_max};
  if (outputs_.store != nullptr) outputs_.store->note(LifeNote{plan.index, config.id, WallClock().now()});
  core_ = std::make_unique<Viewer>(own_time(), config, static_cast<ViewerHost&>(*this), outputs_.recorder);
  ++lives_;
  born_at_ = kForever;
  poll_at_ = now_;
  contacts_stale_at_ = now_ + kContactsLife;
  hidden_ = decoder_lost_ = false;
}

void SimulatedViewer::vanish() {
  for (Open& open : connections_) {
    if (open.ends != kForever) continue;
    if (open.connection) open.connection->vanish();
    open.ends = now_ + Connection::kLinger;
  }
  core_.reset();
  outputs_.standing = Standing::kAbsent;
}

void SimulatedViewer::apply(const Fault& fault) {
  now_ = device_.wake_at = device_.thread.swarm.clock.now();
  device_.link.apply(fault);
  switch (fault.kind) {
    case Disruption::kSleep:
      rebind_at_ = fault.until;
      [[fallthrough]];
    case Disruption::kStall:
    case Disruption::kPause:
      device_.stall.extend(fault);
      break;
    case Disruption::kHide:
      hidden_until_ = std::max(hidden_until_, fault.until);
      break;
    case Disruption::kDecoderReset:
      decoder_lost_ = true;
      break;
    case Disruption::kReload:
      if (core_) born_at_ = fault.from + kReloadTime;
      vanish();
      break;
    case Disruption::kRebind:
      rebind_at_ = fault.from;
      break;
    case Disruption::kClock:
      own_at_drift_ = own_time();
      drift_from_ = now_;
      clock_rate_ = 1 + fault.drift_ppm / 1e6;
      break;
    default:
      break;
  }
}

void SimulatedViewer::note_bytes() const {
  if (outputs_.store != nullptr)
    outputs_.store->note(ViewerBytesNote{device_.plan.index, device_.down_bytes});
}

void SimulatedViewer::connect(ConnectionId id, std::string_view contact, Carrier carrier) {
  const std::optional<Destination> destination = device_.thread.swarm.directory.find(contact);
  const auto open = carrier == Carrier::kWebTransport ? open_webtransport : open_websocket;
  connections_.push_back({id, destination ? open(now_, id, *destination, device_, *this) : nullptr});
}

void SimulatedViewer::send(ConnectionId id, ByteView message) {
  if (const Open* open = find(id); open != nullptr && open->connection) open->connection->send(now_, message);
}

void SimulatedViewer::close(ConnectionId id) {
  if (Open* open = find(id)) {
    if (open->connection) open->connection->close(now_);
    open->ends = now_ + Connection::kLinger;
  }
}

void SimulatedViewer::decode(const DecodeOrder& /*order*/) {
  if (device_.plan.decode_fps) decoder_free_ = now_ + from_seconds(1 / *device_.plan.decode_fps);
}

void SimulatedViewer::on_opened(ConnectionId id) {
  core_->on_opened(own_time(), id);
  poll_at_ = now_;
}

void SimulatedViewer::on_message(ConnectionId id, ByteView message) {
  core_->on_message(own_time(), id, message);
  poll_at_ = now_;
}

void SimulatedViewer::on_closed(ConnectionId id) {
  if (Open* open = find(id)) open->ends = now_ + Connection::kLinger;
  core_->on_closed(own_time(), id);
  poll_at_ = now_;
}

SimulatedViewer::Open* SimulatedViewer::find(ConnectionId id) {
  const auto found = std::ranges::find_if(
      connections_, [id](const Open& open) { return open.id == id && open.ends == kForever; });
  return found == connections_.end() ? nullptr : &*found;
}

Instant SimulatedViewer::own_time() const {
  return own_at_drift_ + (clock_rate_ == 1 ? now_ - drift_from_ : scaled(now_ - drift_from_, clock_rate_));
}

TrueTime SimulatedViewer::true_time(Instant own) const {
  return own == kNever ? kForever : drift_from_ + scaled(own - own_at_drift_, 1 / clock_rate_);
}

}  // namespace holdfast
