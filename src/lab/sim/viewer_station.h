#pragma once

#include "lab/sim/viewer_node.h"

namespace holdfast::inline lab::sim {

// One viewer, or a group whose packets must meet their shared downlink in the order of time.
class ViewerStation final : public Station {
 public:
  ViewerStation(const Setting& setting, std::uint32_t first, std::uint32_t count, ViewerLog& log)
      : first_(first) {
    for (std::uint32_t index = first; index < first + count; ++index) {
      nodes_.push_back(std::make_unique<ViewerNode>(setting, index, *this, log));
    }
    if (const auto group = setting.world.viewers()[first].group) {
      shared_ = std::make_unique<SharedLink>(setting.world.groups()[*group]);
    }
  }

  void run(TrueTime horizon) override {
    inbox().prefetch();
    nodes_.front()->prefetch();
    while (inbox().next() < horizon) {
      Packet packet = inbox().pop();
      if (packet.body) prefetch_bytes(packet.body.get(), sizeof(Body));
      if (shared_) {
        const std::optional<TrueTime> passed = shared_->pass(packet.at, packet.shape());
        if (!passed) continue;
        packet.at = *passed;
      }
      node(packet.to.index).receive(std::move(packet));
    }
    for (const auto& each : nodes_) each->run(horizon);
  }

  [[nodiscard]] TrueTime next_due() const override {
    TrueTime due = inbox().next();
    for (const auto& each : nodes_) due = std::min(due, each->next_due());
    return due;
  }

  ViewerNode& node(std::uint32_t viewer) { return *nodes_[viewer - first_]; }
  SharedLink& shared_link() { return *shared_; }

 private:
  std::uint32_t first_;
  std::vector<std::unique_ptr<ViewerNode>> nodes_;
  std::unique_ptr<SharedLink> shared_;
};

}  // namespace holdfast::inline lab::sim
