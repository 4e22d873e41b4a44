#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "lab/sim/packet.h"
#include "lab/sim/thread_pool.h"

// Moves packets and time for any number of threads, with one result.
//
// Time goes forward in windows so short that nothing sent in one arrives in it. Servers run in step with the
// windows. A viewer does not: it knows its input one link delay ahead, and its output is needed one link
// delay late, so it runs in one burst a round trip, while its state is in the cache.
namespace holdfast::inline lab::sim {

class Network;
class Shard;

// A server, a viewer, or the viewers behind one shared downlink.
class Station {
 public:
  virtual ~Station() = default;

  // Does all that is due before `horizon`.
  virtual void run(TrueTime horizon) = 0;
  [[nodiscard]] virtual TrueTime next_due() const = 0;
  // For `packet.to`, where it arrives at `packet.at`.
  void post(Packet&& packet);
  BodyCache& bodies();
  // No fault begins before this.
  [[nodiscard]] TrueTime calm_until() const;

 protected:
  PacketQueue& inbox() { return inbox_; }
  [[nodiscard]] const PacketQueue& inbox() const { return inbox_; }

 private:
  friend class Network;
  friend class Shard;

  PacketQueue inbox_;
  Shard* shard_ = nullptr;
  std::uint64_t next_order_ = 0;
};

// Stations that one thread runs together: a relay and the viewers whose home it is.
class alignas(64) Shard {
 public:
  explicit Shard(Network& network) : network_(network) {}

 private:
  friend class Network;
  friend class Station;

  struct Member {
    std::unique_ptr<Station> station;
    Duration lead;  // how far it may run ahead of a window's start
    Duration lag;   // how long its work may wait
  };

  void run();
  void deliver(std::uint32_t member, Packet&& packet);
  void wake(std::uint32_t member, TrueTime due);

  Network& network_;
  std::vector<Member> members_;
  std::vector<TrueTime> wakes_;
  TrueTime first_wake_ = kForever;
  TrueTime first_posted_ = kForever;
  BodyCache bodies_;
  // From other shards. One list is filled while the other is read.
  alignas(64) std::mutex mail_mutex_;
  std::array<std::vector<Packet>, 2> mail_;
};

class Network {
 public:
  explicit Network(const World& world);

  // No delay between a viewer and a relay is shorter.
  [[nodiscard]] Duration least_delay() const { return long_window_; }
  Shard& add_shard() { return shards_.emplace_back(*this); }
  [[nodiscard]] std::size_t shard_count() const { return shards_.size(); }
  // `delay` is zero for a server, and the least one-way delay of any of its viewers otherwise.
  void add(Shard& shard, std::unique_ptr<Station> station, const std::vector<Party>& parties, Duration delay);
  void start(unsigned threads);

  [[nodiscard]] TrueTime now() const { return window_end_; }
  // Runs one window, which ends by `stop`. No viewer runs past both its end and `viewer_limit`.
  void advance(TrueTime stop, TrueTime viewer_limit);
  // Brings every viewer up to now(), so that the caller may look at it and act on it.
  void settle();
  // Call after acting on a party.
  void touch(Party party);

 private:
  friend class Shard;
  friend class Station;

  struct Place {
    Shard* shard = nullptr;
    std::uint32_t member = 0;
  };

  Place& place(Party party);
  void run_window();
  void lower_next_work(TrueTime at);

  const World& world_;
  Duration long_window_;
  std::deque<Shard> shards_;
  std::vector<Place> places_;
  std::uint64_t stations_ = 0;
  TrueTime window_start_{};
  TrueTime window_end_{};
  TrueTime viewer_limit_{};
  bool settling_ = false;
  std::size_t filling_ = 0;
  alignas(64) std::atomic<TrueTime> next_work_{};
  std::atomic<TrueTime> short_windows_until_{};
  std::unique_ptr<ThreadPool> pool_;
};

}  // namespace holdfast::inline lab::sim
