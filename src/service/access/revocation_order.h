#pragma once

#include "control/bulletin/revocations.h"

namespace holdfast::inline service {

inline constexpr std::size_t kMostRevokedAtOnce = 10'000;

// As an operator gives it.
struct RevocationOrder {
  std::vector<std::string> students;
  std::string stream;              // the only one that they lose; if it is empty, all
  std::vector<std::string> links;  // whole, or their tickets
  std::vector<std::string> ids;    // as they are listed
  bool undoes = false;
};

// With no stamps yet. Throws std::invalid_argument with the cause.
std::vector<NamedRevocation> revocations_of(const RevocationOrder& order);

std::string format_revocation_id(RevocationId id);

}  // namespace holdfast::inline service
