#pragma once

#include <string>
#include <vector>

#include "core/base/address.h"
#include "service/settings/settings.h"
#include "transport/net/descriptor.h"

namespace holdfast::inline lab {

// The config file of a fleet that this process starts. It is in memory, so nothing is left however that ends.
class FleetConfig {
 public:
  FleetConfig(const std::vector<Address>& encoders, const std::vector<ListedRelay>& relays);

  // For a child's command line.
  [[nodiscard]] std::string flag() const;

 private:
  Descriptor file_;
};

}  // namespace holdfast::inline lab
