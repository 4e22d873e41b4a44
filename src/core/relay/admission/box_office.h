#pragma once

#include "core/relay/admission/admission.h"
#include "core/relay/sections/sections.h"
#include "core/relay/uplink/tree_node.h"

namespace holdfast::inline core {

// Tells a lecture's tree what room this relay has, for viewers and for other relays, and empties it in a
// drain.
class BoxOffice {
 public:
  BoxOffice(const RelayConfig& config, const Stream& stream, FleetMap& map, Admission& admission,
            TreeNode& tree, const Sections& sections)
      : config_(config),
        stream_(stream),
        map_(map),
        admission_(admission),
        tree_(tree),
        sections_(sections) {}

  // Before each report.
  void review(Instant now);
  // After the relay has gained or lost its parent.
  void update_welcome(Instant now);
  // Before the children are served.
  void share_link(Instant now);
  // Sends its own row of the map upward, with its descendants'.
  void tell_of_seats(Instant now);
  void fill_in(Instant now, wire::Report& report) const;
  void drain(Instant now, Duration timeout);
  void call_off_drain(Instant now);
  // After the tree and the sections have described themselves.
  void describe(Instant now, RelayStatus& status) const;

 private:
  void close_if_permitted(Instant now);
  void post_turn(Instant now, bool is_permitted);
  [[nodiscard]] bool is_last_to_serve(Instant now) const;
  [[nodiscard]] bool is_draining() const { return closes_at_ != kNever; }
  [[nodiscard]] Load own_load() const;
  [[nodiscard]] std::size_t seated() const { return sections_.seated(); }

  const RelayConfig& config_;
  const Stream& stream_;
  FleetMap& map_;
  Admission& admission_;
  TreeNode& tree_;
  const Sections& sections_;
  Instant closes_at_ = kNever;  // in a drain, even with no permit
};

}  // namespace holdfast::inline core
