#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "admin/admin.h"
#include "relay/relay.h"

namespace holdfast {

// What a relay tells its operator: one line for each visit, and one for each change in its state.
class RelayLog {
 public:
  RelayLog(Instant now, RelayId relay, std::string encoder);

  void visit_ended(const Visit& visit);
  void observe(Instant now, const RelayStatus& status, std::uint32_t cpu_seats);

  // Visits so far, by how they ended.
  [[nodiscard]] std::vector<Figure> figures() const;

 private:
  RelayId relay_;
  std::string encoder_;
  std::map<VisitEnd, std::uint64_t> visits_;
  std::optional<RelayId> parent_;
  bool has_attached_ = false;
  Instant next_warning_;
  Instant next_refusal_line_ = kLongAgo;
  std::uint32_t logged_refusals_ = 0;
};

}  // namespace holdfast
