#pragma once

#include "core/relay/admission/admission.h"
#include "core/relay/section.h"
#include "core/relay/uplink/tree_node.h"

namespace holdfast::inline core {

// Tells a lecture's tree what room this relay has, for viewers and for other relays, and empties it in a
// drain.
class BoxOffice {
 public:
  BoxOffice(const RelayConfig& config, const Stream& stream, const Directory& directory, Admission& admission,
            TreeNode& tree, const Section& section)
      : config_(config),
        stream_(stream),
        directory_(directory),
        admission_(admission),
        tree_(tree),
        section_(section) {}

  // Before each report.
  void review(Instant now);
  // After the relay has gained or lost its parent.
  void update_welcome(Instant now);
  // Before the children are served.
  void share_link(Instant now);
  // Sends an offer of seats upward, if one is due.
  void offer_seats(Instant now);
  void fill_in(Instant now, wire::Report& report) const;
  void drain(Instant now);
  // After the tree and the section have described themselves.
  void describe(Instant now, RelayStatus& status) const;

 private:
  [[nodiscard]] Load own_load(Instant now) const;
  [[nodiscard]] std::size_t seated() const { return section_.seats().size(); }

  const RelayConfig& config_;
  const Stream& stream_;
  const Directory& directory_;
  Admission& admission_;
  TreeNode& tree_;
  const Section& section_;
  Instant next_capacity_offer_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
