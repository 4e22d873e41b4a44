#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "core/relay/relay.h"
#include "service/admin/admin.h"

namespace holdfast::inline service {

// What a relay tells its operator: one line for each visit, and one for each change in its state.
class RelayLog {
 public:
  RelayLog(Instant now, RelayId relay, std::string encoder);

  void visit_ended(const Visit& visit);
  void observe(Instant now, const RelayStatus& status);

  // Visits so far, by how they ended.
  [[nodiscard]] std::vector<Figure> figures() const;

 private:
  void observe_capacity(Instant now, const RelayStatus& status);

  RelayId relay_;
  std::string encoder_;
  std::map<VisitEnd, std::uint64_t> visits_;
  std::optional<RelayId> parent_;
  bool has_attached_ = false;
  Instant next_warning_;
  Instant next_refusal_line_ = kLongAgo;
  std::uint32_t logged_refusals_ = 0;
  Instant next_capacity_line_ = kLongAgo;
  std::optional<Capacity> logged_capacity_;
  bool has_lacked_key_ = false;  // since refusals were last logged
  bool was_overloaded_ = false;
  bool had_slow_link_ = false;
};

}  // namespace holdfast::inline service
