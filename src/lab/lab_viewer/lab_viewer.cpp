#include "lab/lab_viewer/lab_viewer.h"

#include <utility>

#include "core/wire/forum.h"

namespace holdfast::inline lab {
namespace {

// A page with no seat asks the join endpoint again this often.
constexpr Duration kRejoinPeriod = 3s;
constexpr Duration kRefusalTime = 1ms;

}  // namespace

LabViewer::LabViewer(const World& world, const ViewerPlan& plan, Recorder& recorder)
    : world_(world), plan_(plan), recorder_(recorder), born_at_(plan.join_at), plan_due_(plan.join_at) {}

void LabViewer::apply(const Fault& fault) {
  now_ = std::max(now_, fault.from);
  plan_due_ = std::min(plan_due_, fault.from);
  switch (fault.kind) {
    case Disruption::kSleep:
      on_new_address();
      [[fallthrough]];
    case Disruption::kStall:
    case Disruption::kPause:
      halted_until_ = std::max(halted_until_, fault.until);
      speaker_.silence(fault.from, fault.until);
      break;
    case Disruption::kHide:
      hidden_until_ = std::max(hidden_until_, fault.until);
      break;
    case Disruption::kDecoderReset:
      decoder_lost_ = true;
      break;
    case Disruption::kReload:
      if (const auto last = status(now_); last && last->seated) {
        kept_pass_ = core_->pass();
        kept_contact_ = last->contact;
      }
      vanish();
      born_at_ = std::max(fault.until, plan_.join_at);
      break;
    case Disruption::kRebind:
      on_new_address();
      break;
    case Disruption::kClock:
      clock_.apply(fault);
      break;
    default:
      break;
  }
}

void LabViewer::begin_step(TrueTime now) {
  now_ = now;
  speaker_.run(now);
  if (now >= plan_due_) follow_plan();
  for (const ConnectionId id : std::exchange(refused_dials_, {})) on_closed(id);
  if (core_ && now >= rejoin_at_) {
    rejoin_at_ = now + kRejoinPeriod;
    const ViewerStatus status = core_->status(clock_.read(now));
    // With no WebSocket, only new pins lead back to a relay that has restarted.
    if (!status.seated || (!has_websocket() && status.state == ViewerState::kReconnecting)) {
      core_->add_contacts(contacts());
      had_input_ = true;
    }
  }
}

void LabViewer::follow_plan() {
  had_input_ = true;
  if (now_ >= plan_.leave_at && core_) {
    if (!plan_.leaves_silently) core_->leave(clock_.read(now_));
    vanish();
  }
  if (now_ >= born_at_) {
    born_at_ = kForever;
    if (now_ < plan_.leave_at) begin_life();
  }
  if (core_ && hidden_ != (now_ < hidden_until_)) core_->set_visible(std::exchange(hidden_, !hidden_));
  if (std::exchange(decoder_lost_, false) && core_) core_->on_decoder_lost(clock_.read(now_));
  plan_due_ = born_at_;
  for (const TrueTime at : {plan_.leave_at, hidden_until_}) {
    if (at > now_) plan_due_ = std::min(plan_due_, at);
  }
}

void LabViewer::begin_life() {
  ViewerConfig config{.id = viewer_id(plan_.index, lives_),
                      .pass = kept_pass_,
                      .seed = world_.node_seed(Party::viewer(plan_.index), lives_),
                      .stream = stream_name(),
                      .contacts = contacts(),
                      .retry_min = plan_.retry_min,
                      .retry_max = plan_.retry_max};
  config.has_websocket = has_websocket();
  if (!kept_contact_.empty()) config.contacts.insert(config.contacts.begin(), kept_contact_);
  ++lives_;
  on_born(config.id);
  clock_.restart(config.seed);
  throttle_ = DialThrottle(Random(config.seed).fork(lives_));
  hidden_ = false;
  rejoin_at_ = now_ + kRejoinPeriod;
  core_.emplace(clock_.read(now_), config, *this, recorder_);
}

void LabViewer::vanish() {
  core_.reset();
  speaker_.silence(now_, kForever);
  refused_dials_.clear();
  on_vanished();
}

void LabViewer::connect(ConnectionId id, std::string_view contact, Carrier carrier) {
  if (!throttle_.ask(now_, {id, std::string(contact), carrier})) refused_dials_.push_back(id);
}

void LabViewer::close(ConnectionId id) {
  throttle_.on_ended(now_, id);
  std::erase(refused_dials_, id);
  hang_up(id);
}

void LabViewer::on_opened(ConnectionId connection) {
  had_input_ = true;
  throttle_.on_opened(now_, connection);
  if (core_) core_->on_opened(clock_.read(now_), connection);
}

void LabViewer::on_message(ConnectionId connection, ByteView message) {
  had_input_ = true;
  if (core_) core_->on_message(clock_.read(now_), connection, message);
  if (wire::is_one_of<wire::ForumReceipt, wire::ForumSheet, wire::ForumTexts>(message))
    on_forum_message(message);
}

void LabViewer::on_closed(ConnectionId connection) {
  had_input_ = true;
  throttle_.on_ended(now_, connection);
  if (core_) core_->on_closed(clock_.read(now_), connection);
}

TrueTime LabViewer::end_step() {
  if (!core_) return plan_due_;
  if (std::exchange(had_input_, false) || now_ >= core_due_) {
    core_due_ = clock_.when(core_->poll(clock_.read(now_)), now_);
    if (decoder_free_at_ > now_) core_due_ = std::min(core_due_, decoder_free_at_);
    if (hidden_) core_due_ = (core_due_ + kHiddenTimerPeriod - 1us) / kHiddenTimerPeriod * kHiddenTimerPeriod;
  }
  while (const auto next = throttle_.take(now_)) dial(next->id, next->contact, next->carrier);
  return std::min({core_due_, plan_due_, refused_dials_.empty() ? throttle_.due() : now_ + kRefusalTime});
}

TrueTime LabViewer::quiet_until() const {
  const bool is_plain = core_ && !hidden_ && !plan_.decode_fps && refused_dials_.empty();
  return is_plain ? std::min({clock_.when(core_->quiet_until(), now_), plan_due_, throttle_.due()}) : now_;
}

std::optional<ViewerStatus> LabViewer::status(TrueTime now) const {
  return core_ ? std::optional(core_->status(clock_.read(now))) : std::nullopt;
}

void LabViewer::play(const SoundOrder& order) {
  speaker_.give(now_, viewer_id(plan_.index, lives_ - 1), order, clock_.when(order.play_at, now_));
}

void LabViewer::decode(const DecodeOrder& /*order*/) {
  if (!plan_.decode_fps) return;
  decoder_free_at_ = std::max(decoder_free_at_, now_) + from_seconds(1 / *plan_.decode_fps);
}

}  // namespace holdfast::inline lab
