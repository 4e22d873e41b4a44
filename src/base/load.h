#pragma once

#include <cstdint>

namespace holdfast {

// A relay and all its descendants, summed.
struct Load {
  std::uint32_t relays = 0;
  std::uint32_t members = 0;
  std::uint32_t guests = 0;
  std::uint32_t free_seats = 0;
  std::uint32_t displaced = 0;  // were watching, were refused a new seat lately, and come before newcomers
  std::uint32_t refusals = 0;   // since each relay started
  std::uint32_t freezes = 0;    // as told by viewers, since each relay started
  std::uint32_t far = 0;        // viewers over 70 ms away
  std::uint32_t lossy = 0;      // viewers whose link now loses over 5%
};

}  // namespace holdfast
