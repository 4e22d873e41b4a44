#pragma once

#include <optional>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "service/admin/finding.h"

namespace holdfast::inline service {

// What one encoder says of its lecture.
struct LectureSummary {
  struct AilingRelay {
    std::uint32_t id = 0;
    std::string state;
    Finding finding;
  };

  std::string stream;
  bool leads = false;
  std::uint64_t term = 0;
  bool has_begun = false;
  bool is_played_out = false;
  bool has_source = false;
  bool are_servers_well = false;
  bool is_well_alone = false;
  Duration oldest_news{};  // of any server
  std::optional<std::uint32_t> viewers;
  std::uint64_t freezes = 0;   // since it started
  std::uint64_t refusals = 0;  // the same
  std::vector<Finding> findings;
  std::vector<AilingRelay> ailing_relays;
};

// Reads an answer to GET /summary. It passes over areas that only a later version knows.
tl::expected<LectureSummary, std::string> read_summary(std::string_view text);

}  // namespace holdfast::inline service
