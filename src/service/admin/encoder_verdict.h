#pragma once

#include <vector>

#include "service/admin/relay_verdict.h"

namespace holdfast::inline service {

struct EncoderVerdict {
  Finding finding;
  bool can_fail_over = true;  // or the fleet is meant to have one encoder
  bool leads_alone = false;
};

// Takes the blame off those of `relays` that suffer from the leader's fault.
EncoderVerdict judge_encoders(const FleetWatch& watch, std::vector<RelayVerdict>& relays);

}  // namespace holdfast::inline service
