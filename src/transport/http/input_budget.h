#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <optional>
#include <utility>

namespace holdfast::inline transport {

// Bounds what all connections together hold of requests that are not yet answered. Past the bound, those that
// have held something for longest are given up.
class InputBudget {
 public:
  // One connection's part.
  class Claim {
   public:
    Claim(InputBudget& budget, std::function<void()> give_up)
        : budget_(budget), give_up_(std::move(give_up)) {}
    ~Claim() { release(); }
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;

    void add(std::size_t bytes);
    void release();

   private:
    InputBudget& budget_;
    std::function<void()> give_up_;
    std::size_t bytes_ = 0;
    std::optional<std::list<Claim*>::iterator> place_;
  };

 private:
  std::list<Claim*> claims_;  // oldest first
  std::size_t bytes_ = 0;
};

}  // namespace holdfast::inline transport
