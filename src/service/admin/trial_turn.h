#pragma once

#include <memory>
#include <optional>

#include "transport/net/descriptor.h"

namespace holdfast::inline service {

// The standbys of one host take turns at trying its link, since a hundred trials at once would fill it. A
// turn is the name of an abstract socket, which all processes of that network share and which ends with its
// holder.
class TrialTurn {
 public:
  static constexpr int kAtOnce = 8;

  // Nothing while all are taken.
  static std::optional<TrialTurn> take();

  // So many others were trying the link that together they empty any shaper's bucket.
  [[nodiscard]] bool is_in_crowd() const { return number_ >= kAtOnce / 2; }

 private:
  TrialTurn(std::unique_ptr<Descriptor> socket, int number) : socket_(std::move(socket)), number_(number) {}

  std::unique_ptr<Descriptor> socket_;
  int number_;
};

}  // namespace holdfast::inline service
