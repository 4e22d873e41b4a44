#include "lab/sim/viewer_node.h"

#include <utility>

#include "core/base/invariant.h"

namespace holdfast::inline lab::sim {

class ViewerNode::Connection final : public EndpointHost {
 public:
  Connection(ViewerNode& node, ConnectionId core_id, RelayId relay, std::uint8_t certificate, bool tcp)
      : id(core_id),
        number(++node.connections_made_ | std::uint32_t{certificate} << kCertificateShift),
        endpoint(node.setting_.make_endpoint(Side::kViewer, tcp, node.plan_.index, relay, node.now(), *this)),
        node_(node),
        relay_(relay) {}

  void transmit(Packet&& packet) override {
    packet.from = Party::viewer(node_.plan_.index);
    packet.to = Party::relay(relay_);
    packet.connection = number;
    packet.keys = keys;
    packet.address = node_.address_;
    const Arrivals arrivals = node_.link_.up(node_.now(), packet.shape(), relay_);
    for_each_arrival(std::move(packet), arrivals, [this](Packet&& copy) {
      if (copy.at < node_.station_.calm_until()) {
        node_.send_up(std::move(copy));
      } else {
        copy.order = node_.arrivals_++;
        node_.leaving_.push(std::move(copy));
      }
    });
  }

  void occupy_link(std::size_t payload_bytes) override {
    node_.link_.up(node_.now(), PacketShape::udp(payload_bytes), relay_);
  }

  BodyCache& bodies() override { return node_.station_.bodies(); }

  void on_opened() override {
    if (known_to_core) node_.on_opened(id);
  }

  void on_message(ByteView message) override {
    if (known_to_core) node_.on_message(id, message);
  }

  void on_closed() override {
    if (std::exchange(known_to_core, false)) node_.on_closed(id);
  }

  const ConnectionId id;
  const std::uint32_t number;
  std::uint32_t keys = 0;
  bool known_to_core = true;
  const std::unique_ptr<Endpoint> endpoint;

 private:
  ViewerNode& node_;
  RelayId relay_;
};

ViewerNode::ViewerNode(const Setting& setting, std::uint32_t index, Station& station, ViewerLog& log)
    : LabViewer(setting.world, setting.world.viewers()[index], *log.recorder),
      setting_(setting),
      plan_(setting.world.viewers()[index]),
      station_(station),
      log_(log),
      due_(plan_.join_at),
      link_(setting.world, index) {}

ViewerNode::~ViewerNode() = default;

void ViewerNode::suffer(const Fault& fault) {
  link_.apply(fault);
  apply(fault);
  due_ = std::max(fault.from, halted_until());
}

void ViewerNode::receive(Packet&& packet) {
  if (packet.address != address_) return;
  const Arrivals arrivals = link_.down(packet.at, packet.shape(), RelayId{packet.from.index});
  for_each_arrival(std::move(packet), arrivals, [this](Packet&& copy) {
    copy.order = arrivals_++;
    arrived_.push(std::move(copy));
  });
}

void ViewerNode::send_up(Packet&& packet) {
  packet.at += setting_.propagation(plan_.index, RelayId{packet.to.index});
  station_.post(std::move(packet));
}

// The queue's first packet, unless a fault that began while it was in the link drops it or holds it.
std::optional<Packet> ViewerNode::take_from_link(PacketQueue& queue, Direction way) {
  Packet packet = queue.pop();
  const Party relay = way == Direction::kIn ? packet.from : packet.to;
  const std::optional<TrueTime> out = link_.come_out(packet.at, way, RelayId{relay.index});
  if (out == packet.at) return packet;
  if (out) {
    packet.at = *out;
    queue.push(std::move(packet));
  }
  return std::nullopt;
}

void ViewerNode::prefetch() const {
  prefetch_bytes(this, sizeof(*this));
  arrived_.prefetch();
  for (const auto& connection : connections_) prefetch_bytes(connection.get(), sizeof(Connection));
}

void ViewerNode::run(TrueTime horizon) {
  for (TrueTime due = next_due(); due < horizon; due = next_due()) {
    if (due == leaving_.next()) {
      if (auto packet = take_from_link(leaving_, Direction::kOut)) send_up(*std::move(packet));
    } else if (due < halted_until()) {
      if (auto packet = take_from_link(arrived_, Direction::kIn)) backlog_.add(*std::move(packet));
    } else {
      step(due);
    }
  }
}

void ViewerNode::step(TrueTime at) {
  log_.stamp.set(at);
  begin_step(at);
  for (const Packet& packet : backlog_.take()) handle(packet);
  while (arrived_.next() <= at) {
    if (const auto packet = take_from_link(arrived_, Direction::kIn)) handle(*packet);
  }
  // By index, since the core may add connections meanwhile.
  for (std::size_t index = 0; index < connections_.size(); ++index) {
    Endpoint& endpoint = *connections_[index]->endpoint;
    if (endpoint.due() <= at && !endpoint.finished()) endpoint.on_timer(at);
  }
  due_ = end_step();
  std::erase_if(connections_, [](const auto& connection) { return connection->endpoint->finished(); });
  for (const auto& connection : connections_)
    due_ = std::min(due_, std::max(connection->endpoint->due(), at));
}

std::vector<std::string> ViewerNode::contacts() {
  const std::vector<RelayId> relays = first_contacts(plan_, setting_.timetable[plan_.lecture].placement);
  std::vector<std::string> all(relays.size());
  std::ranges::transform(relays, all.begin(), [](RelayId relay) { return contact_of(relay); });
  return all;
}

void ViewerNode::on_vanished() {
  std::erase_if(connections_, [](const auto& connection) { return connection->known_to_core; });
}

void ViewerNode::handle(const Packet& packet) {
  const auto found =
      std::ranges::find(connections_, packet.connection, [](const auto& each) { return each->number; });
  if (found == connections_.end()) return;
  Connection& connection = **found;
  // A server keeps nothing after a Retry.
  if (connection.keys == 0 && packet.kind != PacketKind::kRetry) connection.keys = packet.keys;
  const bool is_its_own = connection.keys == packet.keys || connection.keys == 0;
  if (is_its_own && !connection.endpoint->finished()) connection.endpoint->on_packet(now(), packet);
}

ViewerNode::Connection* ViewerNode::find(ConnectionId id) {
  const auto found = std::ranges::find_if(
      connections_, [id](const auto& each) { return each->id == id && each->known_to_core; });
  return found == connections_.end() ? nullptr : found->get();
}

void ViewerNode::dial(ConnectionId id, std::string_view contact, Carrier carrier) {
  connections_.push_back(std::make_unique<Connection>(*this, id, relay_at(contact), certificate_at(contact),
                                                      carrier == Carrier::kWebSocket));
}

void ViewerNode::send(ConnectionId id, ByteView message) {
  invariant(message.size() <= kMaxMessageBytes, "a message to a relay is within the limit");
  if (Connection* connection = find(id)) connection->endpoint->send(now(), message, {});
}

void ViewerNode::hang_up(ConnectionId id) {
  if (Connection* connection = find(id)) {
    connection->known_to_core = false;
    connection->endpoint->close(now());
  }
}

}  // namespace holdfast::inline lab::sim
