#pragma once

#include "core/relay/admission/box_office.h"
#include "core/relay/admission/link_sampler.h"
#include "core/relay/sections/sections.h"
#include "core/relay/uplink/tree_node.h"

namespace holdfast::inline core {

// One lecture on one host. It owns the Stream, and joins the tree above to the sections of viewers below.
class Trunk final : private TreeNode::Listener {
 public:
  Trunk(Instant now, RelayConfig config, RelayHost& host, Recorder& recorder, WorkerPort* workers);

  // Every input comes through these, so that a relay that stood still past its lease acts on nothing old.
  ViewerConnections& viewers(Instant now);
  void on_server_message(Instant now, const Address& from, ByteView message);
  void on_section_message(Instant now, WorkerIndex worker, ToTrunk message);
  void drain(Instant now, Duration timeout);
  void call_off_drain(Instant now) { box_office_.call_off_drain(now); }
  Instant poll(Instant now);
  void set_own_deepest_level(std::uint8_t level) { own_deepest_level_ = level; }

  [[nodiscard]] RelayStatus status(Instant now) const;
  [[nodiscard]] RelayConfig& config() { return config_; }
  void set_sign(wire::RecordingSign sign) { stream_.sign = sign; }
  [[nodiscard]] const Stream& stream() const { return stream_; }
  [[nodiscard]] Admission& admission() { return admission_; }
  [[nodiscard]] TreeNode& tree() { return tree_; }
  [[nodiscard]] Sections& sections() { return sections_; }

 private:
  void on_attached(Instant now) override;
  void on_moved(Instant now) override;
  void on_detached(Instant now) override;
  void on_new_epoch() override;
  void on_frame(const SharedFrame& frame) override;
  void on_sound(Instant now) override { sections_.on_sound(now); }

  Instant publish(Instant now);
  void serve_children(Instant now);
  void review(Instant now);
  void send_report(Instant now);

  RelayConfig config_;
  Stream stream_;
  FleetMap map_;
  Admission admission_;
  Sections sections_;
  TreeNode tree_;
  BoxOffice box_office_;
  LinkSampler link_sampler_;
  Instant next_review_at_ = kLongAgo;
  Instant last_report_at_ = kLongAgo;
  std::uint8_t own_deepest_level_ = kDeepestLevel;
  bool has_new_frame_ = false;
  bool requests_changed_ = false;
};

}  // namespace holdfast::inline core
