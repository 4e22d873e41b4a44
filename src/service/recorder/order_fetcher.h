#pragma once

#include "service/control_link/any_control.h"
#include "service/recorder/library.h"

namespace holdfast::inline service {

// Follows the orders that the control service keeps, since the recorders that were given one may be gone. It
// waits for that and the disk, and belongs to one thread.
class OrderFetcher {
 public:
  OrderFetcher(std::shared_ptr<Library> library, const ServerSettings& settings)
      : library_(std::move(library)), control_(settings) {}

  // False if no control host has told it all.
  bool fetch();

 private:
  std::shared_ptr<Library> library_;
  AnyControl control_;
  std::string edition_;
};

}  // namespace holdfast::inline service
