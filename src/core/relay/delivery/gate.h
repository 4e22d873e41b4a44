#pragma once

#include <optional>

#include "core/base/event.h"
#include "core/repair/clearance.h"
#include "core/wire/viewer_messages.h"

namespace holdfast::inline core {

// The first promise: no piece of a frame goes to a viewer before it has confirmed the frame's reference.
// Only the viewer's own word opens the gate. What the transport says has arrived never does.
class Gate {
 public:
  Gate(ViewerId viewer, Recorder& recorder) : viewer_(viewer), recorder_(recorder) {}

  // Returns false for a report that is not the newest, which could undo a withdrawal.
  bool hear(const wire::ViewerReport& report) {
    if (report.number <= heard_.number) return false;
    const Confirmations& confirmed = report.confirmed;
    const bool withdrew = heard_.number != 0 && confirmed.withdrawals != heard_.confirmed.withdrawals;
    if (withdrew) recorder_.record({.kind = EventKind::kHeardWithdrawal, .viewer = viewer_});
    const bool starts_afresh = withdrew || confirmed.epoch != heard_.confirmed.epoch;
    confirmed.for_each_beyond(starts_afresh ? Confirmations{} : heard_.confirmed,
                              [&](FrameId id) { record(confirmed.epoch, id); });
    heard_ = report;
    return true;
  }

  // The records of each seat must show every confirmation that it relies on.
  void record_all() const {
    heard_.confirmed.for_each_beyond({}, [&](FrameId id) { record(heard_.confirmed.epoch, id); });
  }

  [[nodiscard]] bool holds(Epoch epoch, FrameId id) const {
    return heard_.confirmed.epoch == epoch && heard_.confirmed.has(id);
  }

  [[nodiscard]] bool is_open_to(const FrameHeader& frame) const {
    return is_key(frame.kind) || holds(frame.epoch, frame.reference);
  }

  // The holder must cancel the transfer if a later report shuts the gate again.
  [[nodiscard]] std::optional<Clearance> clear(const SharedFrame& frame) const {
    return is_open_to(frame->header()) ? std::optional(Clearance(frame)) : std::nullopt;
  }

  [[nodiscard]] const wire::ViewerReport& report() const { return heard_; }

  // The viewer can follow no earlier run of this epoch.
  [[nodiscard]] Term least_term(Epoch epoch) const {
    return heard_.least_term_epoch == wire::epoch_tag(epoch) ? heard_.least_term : Term{};
  }
  // Its newest spine frame of this epoch, or zero if it has no picture.
  [[nodiscard]] FrameId position(Epoch epoch) const {
    return heard_.confirmed.epoch == epoch ? heard_.newest_spine : FrameId{};
  }

 private:
  void record(Epoch epoch, FrameId id) const {
    recorder_.record({.kind = EventKind::kHeard, .viewer = viewer_, .epoch = epoch, .frame = id});
  }

  ViewerId viewer_;
  Recorder& recorder_;
  wire::ViewerReport heard_;
};

}  // namespace holdfast::inline core
