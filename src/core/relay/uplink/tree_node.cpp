#include "core/relay/uplink/tree_node.h"

namespace holdfast::inline core {

TreeNode::TreeNode(Instant now, RelayConfig& config, Stream& stream, FleetMap& map, Listener& listener,
                   ServerPort& port, Recorder& recorder)
    : config_(config),
      stream_(stream),
      listener_(listener),
      port_(port),
      slots_(now, config),
      upward_(port, recorder),
      children_(now, config.id, config.stream, Random(config.seed).fork(2), stream.cache, map, port, recorder,
                &upward_),
      uplink_(config, slots_, stream, map, *this, upward_, port, recorder),
      voter_(now, config.id, config.vote_note) {
  config_.encoders = slots_.holders();
}

bool TreeNode::on_message(Instant now, const Address& from, ByteView message) {
  const std::optional<Envelope> envelope = Envelope::open(message);
  if (!envelope || uplink_.on_message(now, from, *envelope)) return false;
  const auto reply = [&](const auto& answer) {
    if (answer && now >= upward_.ready_at(from, Upward::kUrgent)) upward_.send(now, from, {}, *answer);
  };
  wire::dispatch<wire::VoteRequest>(envelope->message, [&](const wire::VoteRequest& vote_request) {
    if (slots_.is_outdated(vote_request.run)) return;
    if (const std::optional<wire::VoterNews> news = voter_.compare_rounds(vote_request))
      upward_.send_at_own_pace(now, from, {}, wire::write(*news).view());
    reply(voter_.on_vote_request(now, vote_request, uplink_.favoured_run()));
  });
  wire::dispatch<wire::SlotNews>(envelope->message,
                                 [&](const wire::SlotNews& news) { reply(slots_.hear(now, from, news)); });
  children_.set_footing(uplink_.footing());
  children_.on_message(now, from, *envelope);
  return true;
}

wire::StreamStatus TreeNode::status_for_children(Instant now) const {
  wire::StreamStatus status = stream_.stream_status;
  status.source_now = stream_.clock.at(now);
  status.live_until =
      backlog_.knows_recorder() && last_live_.first == status.run.epoch ? last_live_.second : SourceTime{};
  return status;
}

std::uint64_t TreeNode::serve_children(Instant now) {
  if (const wire::StreamStatus& heard = stream_.stream_status; heard.source == SourceState::kLive)
    last_live_ = {heard.run.epoch, heard.beat};
  backlog_.poll(now, stream_.cache, children_.list());
  children_.poll(now, status_for_children(now), uplink_.place(now));
  return children_.take_sent_bytes();
}

std::unique_ptr<LastFrames> TreeNode::last_frames(Instant now) const {
  if (!backlog_.awaits_recorder() || stream_.cache.spine().empty()) return nullptr;
  return std::make_unique<LastFrames>(LastFrames{stream_.cache, backlog_, status_for_children(now)});
}

void TreeNode::request(Instant now, const wire::Requests& own) {
  wire::Requests requests = children_.requests(now, own);
  requests.checkpoint = requests.checkpoint || backlog_.wants_checkpoint(stream_.cache);
  uplink_.set_requests(now, requests);
}

void TreeNode::poll_upward(Instant now) {
  if (now >= slots_.deadline()) spread_slot_news(now);
  uplink_.poll(now);
}

Instant TreeNode::deadline() const {
  return std::min({children_.deadline(), uplink_.deadline(), slots_.deadline()});
}

void TreeNode::set_encoders(const std::vector<Address>& named) {
  slots_.on_names_changed(named);
}

// Any neighbour may be the only way to a host that has been replaced, or to a relay that still follows it.
void TreeNode::spread_slot_news(Instant now) {
  for (SlotRecord& slot : slots_.each()) {
    if (now < slot.deadline()) continue;
    for (const auto& [to, news] : slot.take_letters(now)) upward_.send(now, to, {}, news);
    const wire::SlotNews news = slot.news(now);
    if (news.holder.generation + news.successor.generation == 0) continue;
    for (const Address& parent : uplink_.parent_relays()) upward_.send(now, parent, {}, news);
    for (const Address& child : children_.relay_addresses()) send_message(port_, child, {}, news);
  }
  const std::vector<Address> before = std::exchange(config_.encoders, slots_.holders());
  if (before != config_.encoders) uplink_.on_encoders_moved();
}

void TreeNode::send_upward(Instant now, const Address& to, ByteView message) {
  upward_.send_written(now, to, {}, message);
}

void TreeNode::on_moved(Instant now) {
  listener_.on_moved(now);
  // The root finds them a shallower place.
  if (uplink_.parent() != kRoot) shed_children();
}

// Its descendants have not been counted either.
void TreeNode::on_detached(Instant now) {
  children_.dismiss_counted();
  listener_.on_detached(now);
}

void TreeNode::on_frame(Instant /*now*/, const SharedFrame& frame) {
  children_.on_frame(frame);
  listener_.on_frame(frame);
}

void TreeNode::on_sound(Instant now) {
  children_.send_sound(now);
  listener_.on_sound(now);
}

void TreeNode::describe(Instant now, RelayStatus& status) const {
  status.attached = uplink_.is_attached() && !stream_.is_cut_off(now);
  status.has_spare_parent = uplink_.has_spare();
  status.rejection = uplink_.rejection();
  status.parent = uplink_.parent();
  status.parent_address = uplink_.parent_address();
  status.uplink_loss = uplink_.loss();
  status.delivery = uplink_.delivery();
  status.failed_parents = uplink_.failed_parents();
  status.children = static_cast<std::uint32_t>(std::ranges::count_if(
      children_.list(), [](const auto& child) { return !child->is_follower() && !child->is_recorder(); }));
}

}  // namespace holdfast::inline core
