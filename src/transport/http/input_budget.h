#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>
#include <list>
#include <optional>
#include <utility>

namespace holdfast::inline transport {

// Bounds what all connections together hold of one kind of unfinished input. Past the bound, those that
// have held something for longest are given up.
class InputBudget {
 public:
  explicit InputBudget(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  // One connection's part.
  class Claim {
   public:
    Claim(InputBudget& budget, std::function<void()> give_up)
        : budget_(&budget), give_up_(std::move(give_up)) {}
    ~Claim() { release(); }
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;

    void add(std::size_t bytes);
    // Keeps its place among the others, unless `bytes` is zero.
    void set(std::size_t bytes);
    void release();
    // It begins there with nothing.
    void move_to(InputBudget& budget);

   private:
    InputBudget* budget_;
    std::function<void()> give_up_;
    std::size_t bytes_ = 0;
    std::optional<std::list<Claim*>::iterator> place_;
  };

 private:
  std::size_t max_bytes_;
  std::list<Claim*> claims_;  // oldest first
  std::size_t bytes_ = 0;
};

// Apart, so that a flood of what is cheap to send does not displace those who have come further.
struct InputBudgets {
  // Each of a server's `threads` has its part. With under 2 GiB of memory the large ones shrink in
  // proportion.
  InputBudgets(std::size_t threads, std::size_t memory_bytes)
      : hellos(part_of(32, memory_bytes) / threads),
        tls(part_of(96, memory_bytes) / threads),
        requests((4 << 20) / threads),
        trusted_bodies(part_of(256, memory_bytes) / threads) {}

  static std::size_t part_of(std::size_t mebibytes, std::size_t memory_bytes) {
    return mebibytes * std::clamp<std::size_t>(memory_bytes / 2048, 64 << 10, 1 << 20);
  }

  InputBudget hellos;  // a browser is here only between two packets
  InputBudget tls;     // 1,500 handshakes, each of which lasts a round trip
  // Thousands of usual requests. Parsed, the shortest headers take some twenty times their size.
  InputBudget requests;
  InputBudget trusted_bodies;  // of up to 8 MiB each
};

}  // namespace holdfast::inline transport
