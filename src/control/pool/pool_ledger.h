#pragma once

#include <map>
#include <set>

#include "control/pool/pool_placement.h"

namespace holdfast::inline control {

// Of a host's cores. On a full host a standby rests, and takes a tenth of one.
inline constexpr std::uint32_t kStandbyShares = 1;
inline constexpr std::uint32_t kLeaderShares = 12;

struct Hours {
  sys_seconds from;
  sys_seconds until = sys_seconds::max();

  [[nodiscard]] bool has(sys_seconds time) const { return from <= time && time < until; }
};

// What is booked on each host of the pool, and for when. An encoder costs next to nothing before its hour.
class PoolLedger {
 public:
  struct Entry {
    Hours hours;
    std::uint32_t leader = kNoAgent;
    std::uint32_t standby = kNoAgent;
  };

  explicit PoolLedger(std::span<const PoolHost> hosts);

  // In place of what that lecture had.
  void book(LectureId lecture, const Entry& entry);
  void keep_port(std::uint32_t agent, std::uint16_t port);
  // Gives a free one. Another `salt` mostly gives another, so that a port is seldom used again soon.
  Address take_port(std::uint32_t agent, std::uint64_t salt);

  // Each gives kNoAgent if no host has room.
  [[nodiscard]] std::uint32_t best_for_leader(Hours hours) const;
  [[nodiscard]] std::uint32_t best_for_standby(Hours hours, std::uint32_t leader) const;

  // Null for an agent that it does not know.
  [[nodiscard]] const PoolHost* find(std::uint32_t agent) const;
  [[nodiscard]] std::size_t hosts_in_service() const;

 private:
  // The most that a host has at once in some hours.
  struct Peak {
    std::uint32_t shares = 0;
    std::uint32_t leaders = 0;
    std::uint32_t memory = 0;                         // in that of a standby
    std::map<std::uint32_t, std::uint32_t> standbys;  // by their leaders' agent
    std::uint32_t promoted = 0;                       // the most of those
  };

  struct Account {
    [[nodiscard]] bool is_in_service() const;
    [[nodiscard]] std::uint32_t places() const;
    [[nodiscard]] Peak peak(Hours hours) const;
    // At 1 it is full.
    [[nodiscard]] double fullness(std::uint32_t shares, std::uint32_t promoted) const;
    [[nodiscard]] bool can_run(std::uint32_t shares, std::uint32_t memory) const;

    const PoolHost* host = nullptr;
    std::map<LectureId, Entry> entries;
    std::set<std::uint16_t> ports;
  };

  std::map<std::uint32_t, Account> accounts_;
};

}  // namespace holdfast::inline control
