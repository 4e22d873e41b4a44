#pragma once

#include <vector>

#include "lab/world/channel.h"

namespace holdfast::inline lab {

// What a host's card met in one second.
struct CardSecond {
  std::uint64_t offered_bytes = 0;  // outward, lost or not
  Duration longest_queue{};         // either way
};

// A host of a scenario that has `hosts`: one relay, or one slot's encoders of all lectures. Its card has a
// queue each way, and it stands still at random. Its servers must run on one thread.
class Machine {
 public:
  Machine(const World& world, Party first_server);

  // When the packet is through the card, or nothing if the queue is full.
  std::optional<TrueTime> send(TrueTime now, std::size_t wire_bytes, double mbps);
  std::optional<TrueTime> receive(TrueTime now, std::size_t wire_bytes, double mbps);

  [[nodiscard]] const std::vector<CardSecond>& seconds() const { return seconds_; }

  // Each of its servers walks through the same stalls by itself.
  class Stalls {
   public:
    Stalls(const HostsSpec& spec, Random random) : spec_(spec), random_(random) {}
    // Before `now` if it runs then. `now` must not fall.
    TrueTime stands_until(TrueTime now);

   private:
    const HostsSpec& spec_;
    Random random_;
    TrueTime from_{};
    TrueTime until_{};
  };
  [[nodiscard]] Stalls stalls() const { return {spec_, random_}; }

 private:
  std::optional<TrueTime> pass(Bottleneck& queue, TrueTime now, std::size_t wire_bytes, double mbps);
  CardSecond& second(TrueTime now);

  const HostsSpec& spec_;
  bool has_encoders_;
  Random random_;
  Bottleneck out_;
  Bottleneck in_;
  std::vector<CardSecond> seconds_;
};

}  // namespace holdfast::inline lab
