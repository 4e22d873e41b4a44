#pragma once

#include <span>

#include "core/base/event.h"
#include "core/base/ids.h"
#include "core/base/invariant.h"
#include "core/base/slots.h"
#include "core/source/source.h"

namespace holdfast::inline core {

// Which frame each of an encoder's slots holds. A real codec reads a wrong slot without complaint, so every
// source checks its requests here.
class SlotTable {
 public:
  void apply(const EncodeRequest& request) {
    invariant(request.id > newest_, "frames are encoded in order, each once");
    newest_ = request.id;
    invariant(request.kind != FrameKind::kJoinKey, "a join key is made by encode_join_key");
    invariant(is_key(request.kind) || holds_reference(request), "the slot read holds the reference");
    held_.store(request.kind, request.refresh_slot, request.id);
  }

  void keep_only(FrameId reference, std::uint8_t slot) {
    held_.keep_only(slot, reference);
    newest_ = reference;
  }

  // Ids that follow need not be above the earlier ones.
  void renumber() { newest_ = {}; }

 private:
  [[nodiscard]] bool holds_reference(const EncodeRequest& request) const {
    return request.read_slot < kSlotCount && request.reference != FrameId{} &&
           held_[request.read_slot] == request.reference;
  }

  Slots<FrameId> held_;
  FrameId newest_{};
};

}  // namespace holdfast::inline core
