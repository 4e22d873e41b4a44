#include "sim/viewer_node.h"

#include <utility>

#include "base/invariant.h"

namespace holdfast::sim {

class ViewerNode::Connection final : public EndpointHost {
 public:
  Connection(ViewerNode& node, ConnectionId core_id, RelayId relay, bool tcp)
      : id(core_id),
        number(++node.connections_made_),
        endpoint(node.setting_.make_endpoint(Side::kViewer, tcp, node.plan_.index, relay, node.now_, *this)),
        node_(node),
        relay_(relay),
        propagation_(node.setting_.propagation(node.plan_.index, relay)) {}

  void transmit(Packet&& packet) override {
    packet.from = Party::viewer(node_.plan_.index);
    packet.to = Party::relay(relay_);
    packet.connection = number;
    packet.keys = keys;
    packet.address = node_.address_;
    Arrivals arrivals = node_.link_.up(node_.now_, packet.shape(), relay_);
    arrivals.delay(propagation_);
    for_each_arrival(std::move(packet), arrivals,
                     [this](Packet&& copy) { node_.station_.post(std::move(copy)); });
  }

  void occupy_link(std::size_t payload_bytes) override {
    node_.link_.up(node_.now_, PacketShape::udp(payload_bytes), relay_);
  }

  BodyCache& bodies() override { return node_.station_.bodies(); }

  void on_opened() override {
    if (Viewer* viewer = listener()) viewer->on_opened(node_.own_now(), id);
  }

  void on_message(ByteView message) override {
    if (Viewer* viewer = listener()) viewer->on_message(node_.own_now(), id, message);
  }

  void on_closed() override {
    Viewer* viewer = listener();
    known_to_core = false;
    if (viewer != nullptr) viewer->on_closed(node_.own_now(), id);
  }

  const ConnectionId id;
  const std::uint32_t number;
  std::uint32_t keys = 0;
  bool known_to_core = true;
  const std::unique_ptr<Endpoint> endpoint;

 private:
  Viewer* listener() {
    if (!known_to_core || !node_.core_) return nullptr;
    node_.had_input_ = true;
    return &*node_.core_;
  }

  ViewerNode& node_;
  RelayId relay_;
  Duration propagation_;
};

ViewerNode::ViewerNode(const Setting& setting, std::uint32_t index, Station& station, ViewerLog& log)
    : setting_(setting),
      plan_(setting.world.viewers()[index]),
      station_(station),
      log_(log),
      due_(plan_.join_at),
      plan_due_(plan_.join_at),
      link_(setting.world, index),
      born_at_(plan_.join_at) {}

ViewerNode::~ViewerNode() = default;

void ViewerNode::apply(const Fault& fault) {
  link_.apply(fault);
  switch (fault.kind) {
    case Disruption::kSleep:
      ++address_;
      [[fallthrough]];
    case Disruption::kStall:
    case Disruption::kPause:
      halted_until_ = std::max(halted_until_, fault.until);
      break;
    case Disruption::kHide:
      hidden_until_ = std::max(hidden_until_, fault.until);
      break;
    case Disruption::kDecoderReset:
      decoder_lost_ = true;
      break;
    case Disruption::kReload:
      vanish();
      born_at_ = std::max(fault.until, plan_.join_at);
      break;
    case Disruption::kRebind:
      ++address_;
      break;
    case Disruption::kClock:
      clock_.apply(fault);
      break;
    default:
      return;
  }
  plan_due_ = fault.from;
  due_ = std::max(fault.from, halted_until_);
}

void ViewerNode::receive(Packet&& packet) {
  if (packet.address != address_) return;
  const Arrivals arrivals = link_.down(packet.at, packet.shape(), RelayId{packet.from.index});
  for_each_arrival(std::move(packet), arrivals, [this](Packet&& copy) {
    copy.order = arrivals_++;
    arrived_.push(std::move(copy));
  });
}

void ViewerNode::run(TrueTime horizon) {
  for (TrueTime due = next_due(); due < horizon; due = next_due()) {
    now_ = due;
    if (now_ < halted_until_) {
      backlog_.add(arrived_.pop());
    } else {
      step();
    }
  }
}

void ViewerNode::step() {
  log_.stamp.set(now_);
  if (now_ >= plan_due_) follow_plan();
  while (arrived_.next() <= now_) handle(arrived_.pop());
  poll();
}

void ViewerNode::follow_plan() {
  had_input_ = true;
  if (now_ >= plan_.leave_at && core_) {
    if (plan_.leaves_silently) {
      vanish();
    } else {
      core_->leave(own_now());
      core_.reset();
    }
  }
  if (now_ >= born_at_) {
    born_at_ = kForever;
    if (now_ < plan_.leave_at) begin_life();
  }
  if (core_ && hidden_ != (now_ < hidden_until_)) core_->set_visible(std::exchange(hidden_, !hidden_));
  if (std::exchange(decoder_lost_, false) && core_) core_->on_decoder_lost(own_now());
  for (const Packet& packet : backlog_.take()) handle(packet);
  plan_due_ = born_at_;
  for (const TrueTime at : {plan_.leave_at, hidden_until_}) {
    if (at > now_) plan_due_ = std::min(plan_due_, at);
  }
}

void ViewerNode::begin_life() {
  const auto life = static_cast<std::uint32_t>(lives_.size());
  ViewerConfig config{.id = viewer_id(plan_.index, life),
                      .seed = setting_.world.node_seed(Party::viewer(plan_.index), life),
                      .retry_min = plan_.retry_min,
                      .retry_max = plan_.retry_max};
  for (const RelayId relay : plan_.contacts) config.contacts.push_back(contact_of(relay));
  lives_.push_back({plan_.index, config.id, now_});
  clock_.restart(config.seed);
  hidden_ = false;
  core_.emplace(own_now(), config, static_cast<ViewerHost&>(*this), *log_.recorder);
}

void ViewerNode::vanish() {
  core_.reset();
  connections_.clear();
}

void ViewerNode::handle(const Packet& packet) {
  const auto found =
      std::ranges::find(connections_, packet.connection, [](const auto& each) { return each->number; });
  if (found == connections_.end()) return;
  Connection& connection = **found;
  // A server keeps nothing after a Retry.
  if (connection.keys == 0 && packet.kind != PacketKind::kRetry) connection.keys = packet.keys;
  const bool is_its_own = connection.keys == packet.keys || connection.keys == 0;
  if (is_its_own && !connection.endpoint->finished()) connection.endpoint->on_packet(now_, packet);
}

void ViewerNode::poll() {
  // By index, since the core may add connections meanwhile.
  for (std::size_t index = 0; index < connections_.size(); ++index) {
    Endpoint& endpoint = *connections_[index]->endpoint;
    if (endpoint.due() <= now_ && !endpoint.finished()) endpoint.on_timer(now_);
  }
  if (!core_) {
    core_due_ = kForever;
  } else if (std::exchange(had_input_, false) || now_ >= core_due_) {
    core_due_ = clock_.when(core_->poll(own_now()), now_);
    if (decoder_free_at_ > now_) core_due_ = std::min(core_due_, decoder_free_at_);
    if (hidden_) core_due_ = (core_due_ + kHiddenTimerPeriod - 1us) / kHiddenTimerPeriod * kHiddenTimerPeriod;
  }
  std::erase_if(connections_, [](const auto& connection) { return connection->endpoint->finished(); });
  due_ = std::min(core_due_, plan_due_);
  for (const auto& connection : connections_)
    due_ = std::min(due_, std::max(connection->endpoint->due(), now_));
}

ViewerNode::Connection* ViewerNode::find(ConnectionId id) {
  const auto found = std::ranges::find_if(
      connections_, [id](const auto& each) { return each->id == id && each->known_to_core; });
  return found == connections_.end() ? nullptr : found->get();
}

void ViewerNode::connect(ConnectionId id, std::string_view contact, Carrier carrier) {
  connections_.push_back(
      std::make_unique<Connection>(*this, id, relay_at(contact), carrier == Carrier::kWebSocket));
}

void ViewerNode::send(ConnectionId id, ByteView message) {
  invariant(message.size() <= kMaxMessageBytes, "a message to a relay is within the limit");
  if (Connection* connection = find(id)) connection->endpoint->send(now_, message, {});
}

void ViewerNode::close(ConnectionId id) {
  if (Connection* connection = find(id)) {
    connection->known_to_core = false;
    connection->endpoint->close(now_);
  }
}

void ViewerNode::decode(const DecodeOrder& /*order*/) {
  if (plan_.decode_fps)
    decoder_free_at_ = std::max(decoder_free_at_, now_) + from_seconds(1 / *plan_.decode_fps);
}

}  // namespace holdfast::sim
