#pragma once

#include <string>

#include "core/wire/viewer_report.h"

namespace holdfast::inline core {

// Signs credits, and knows those of the lecture's other relays.
class Notary {
 public:
  Notary(std::string secret, std::string lecture)
      : secret_(std::move(secret)), lecture_(std::move(lecture)) {}

  // Only a handover is bound to the epoch, by whose clock it is dated.
  [[nodiscard]] wire::Credit signed_for(ViewerId viewer, Epoch epoch, wire::Credit credit) const;
  // The credit in that report is genuine, and the viewer has verified the key that goes with it.
  [[nodiscard]] bool honours(ViewerId viewer, Epoch epoch, const wire::ViewerReport& report) const;

 private:
  std::string secret_;
  std::string lecture_;
};

}  // namespace holdfast::inline core
