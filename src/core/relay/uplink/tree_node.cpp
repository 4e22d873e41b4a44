#include "core/relay/uplink/tree_node.h"

namespace holdfast::inline core {

TreeNode::TreeNode(Instant now, RelayConfig& config, Stream& stream, Directory& directory, Listener& listener,
                   ServerPort& port, Recorder& recorder)
    : config_(config),
      stream_(stream),
      listener_(listener),
      upward_(port, recorder),
      children_(now, config.id, config.stream, Random(config.seed).fork(2), stream.cache, directory, port,
                recorder),
      uplink_(config, stream, directory, *this, upward_, port, recorder),
      voter_(now, config.id) {
  for (const Address& encoder : config_.encoders) {
    whereabouts_.emplace_back(config_.stream, config_.id, static_cast<std::uint8_t>(whereabouts_.size()),
                              encoder);
  }
}

bool TreeNode::on_message(Instant now, const Address& from, ByteView message) {
  const std::optional<Envelope> envelope = Envelope::open(message);
  if (!envelope || uplink_.on_message(now, from, *envelope)) return false;
  wire::dispatch<wire::VoteRequest>(envelope->message, [&](const wire::VoteRequest& vote_request) {
    const std::optional<wire::KeyConsent> consent =
        voter_.on_vote_request(now, vote_request, stream_.stream_status.run);
    if (consent && now >= upward_.ready_at(from, Upward::kUrgent)) upward_.send(now, from, {}, *consent);
  });
  wire::dispatch<wire::MoveAnswer>(envelope->message, [&](const wire::MoveAnswer& answer) {
    if (answer.move.index < whereabouts_.size()) whereabouts_[answer.move.index].on_answer(now, from, answer);
    follow_moves();
  });
  children_.set_footing(uplink_.footing());
  children_.on_message(now, from, *envelope);
  return true;
}

std::uint64_t TreeNode::serve_children(Instant now) {
  wire::StreamStatus stream_status = stream_.stream_status;
  stream_status.source_now = stream_.clock.at(now);
  children_.poll(now, stream_status, uplink_.place(now));
  return children_.take_sent_bytes();
}

void TreeNode::request(Instant now, const wire::Requests& own) {
  uplink_.set_requests(now, children_.requests(now, own));
}

void TreeNode::poll_upward(Instant now) {
  for (Whereabouts& each : whereabouts_) {
    if (now >= each.deadline())
      each.poll(now, uplink_.parent_relays(), stream_.stream_status.fleet.relays, upward_);
  }
  uplink_.poll(now);
}

Instant TreeNode::deadline() const {
  Instant due = std::min(children_.deadline(), uplink_.deadline());
  for (const Whereabouts& each : whereabouts_) due = std::min(due, each.deadline());
  return due;
}

void TreeNode::set_encoders(const std::vector<Address>& named) {
  for (std::size_t index = 0; index < named.size(); ++index)
    whereabouts_.at(index).on_name_changed(named[index], config_.unix_time());
  follow_moves();
}

void TreeNode::follow_moves() {
  const std::vector<Address> before = config_.encoders;
  std::ranges::transform(whereabouts_, config_.encoders.begin(), &Whereabouts::address);
  uplink_.on_encoders_moved(before);
}

void TreeNode::send_upward(Instant now, const Address& to, ByteView message) {
  upward_.charge(now, to);
  upward_.send_written(to, {}, message);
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
  listener_.on_frame();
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
  status.children = static_cast<std::uint32_t>(std::ranges::count_if(children_.list(), [](const auto& child) {
    return child->attach().role != wire::ChildRole::kFollower;
  }));
}

}  // namespace holdfast::inline core
