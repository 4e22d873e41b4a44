#include "lab/check/routes.h"

#include "lab/check/span_set.h"

namespace holdfast::inline lab::check {
namespace {

bool cut_off(const Faults& partitions, RelayId peer) {
  return std::ranges::any_of(partitions, [&](const FaultNote* fault) { return has_peer(*fault, peer); });
}

}  // namespace

Routes::Routes(const World& world, TimeSpan during) {
  const auto add_if_sound = [&](RelayId id, std::vector<Server>& servers) {
    Server server{.id = id};
    for (const FaultNote* fault : world.faults_of(id)) {
      if (!meets(span_of(*fault), during)) {
        continue;
      }
      if (fault->kind != FaultKind::kPartition) {
        return;
      }
      server.partitions.push_back(fault);
    }
    servers.push_back(std::move(server));
  };
  for (std::uint32_t index = 0; index < std::min(world.start->encoders, kMaxEncoders); ++index) {
    add_if_sound(encoder_id(index), joined_);
  }
  std::vector<Server> apart;
  for (const auto& [id, note] : world.relays) {
    add_if_sound(id, apart);
  }
  for (std::size_t index = 0; index < joined_.size(); ++index) {
    const auto linked = std::ranges::partition(apart, [&](const Server& relay) {
      return cut_off(relay.partitions, joined_[index].id) || cut_off(joined_[index].partitions, relay.id);
    });
    joined_.insert(joined_.end(), linked.begin(), linked.end());
    apart.erase(linked.begin(), linked.end());
  }
}

bool Routes::reach(const ViewerNote& viewer) const {
  return std::ranges::any_of(joined_, [&](const Server& server) {
    return !is_encoder(server.id) && std::ranges::none_of(server.partitions, [&](const FaultNote* fault) {
      return parts_from(*fault, &viewer);
    });
  });
}

}  // namespace holdfast::inline lab::check
