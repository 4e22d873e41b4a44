#pragma once

#include "core/relay/admission/box_office.h"
#include "core/relay/admission/link_sampler.h"
#include "core/relay/section.h"
#include "core/relay/uplink/tree_node.h"

namespace holdfast::inline core {

// One lecture on one host. It owns the Stream, and joins the tree above to the section of viewers below.
class Trunk final : private TreeNode::Listener {
 public:
  Trunk(Instant now, RelayConfig config, RelayHost& host, Recorder& recorder);

  // Every input comes through these, so that a relay that stood still past its lease acts on nothing old.
  ViewerConnections& viewers(Instant now);
  void on_server_message(Instant now, const Address& from, ByteView message);
  void drain(Instant now, Duration timeout);
  Instant poll(Instant now);

  [[nodiscard]] RelayStatus status(Instant now) const;
  [[nodiscard]] RelayConfig& config() { return config_; }
  [[nodiscard]] const Stream& stream() const { return stream_; }
  [[nodiscard]] Admission& admission() { return admission_; }
  [[nodiscard]] TreeNode& tree() { return tree_; }
  [[nodiscard]] std::span<Seat* const> seats() const { return section_.seats(); }

 private:
  void on_attached(Instant now) override;
  void on_moved(Instant now) override;
  void on_detached(Instant now) override;
  void on_new_epoch() override;
  void on_frame() override { has_new_frame_ = true; }
  void on_sound(Instant now) override { section_.on_sound(now); }

  void serve_children(Instant now);
  void review(Instant now);
  void send_report(Instant now);

  RelayConfig config_;
  Stream stream_;
  FleetMap map_;
  Admission admission_;
  Section section_;
  TreeNode tree_;
  BoxOffice box_office_;
  LinkSampler link_sampler_;
  Instant next_review_at_ = kLongAgo;
  Instant last_report_at_ = kLongAgo;
  bool has_new_frame_ = false;
  bool requests_changed_ = false;
};

}  // namespace holdfast::inline core
