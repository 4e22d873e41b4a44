#pragma once

#include <array>
#include <bitset>
#include <span>

#include "base/event.h"
#include "base/ids.h"
#include "base/invariant.h"
#include "codec/source.h"

namespace holdfast {

// Which frame each of an encoder's slots holds. A real codec reads a wrong slot without complaint, so every
// source checks its requests here.
class SlotTable {
 public:
  void apply(const EncodeRequest& request) { apply({&request, 1}); }

  // Takes all the versions of one capture.
  void apply(std::span<const EncodeRequest> requests) {
    invariant(!requests.empty() && requests[0].id > newest_, "frames are encoded in order, each once");
    newest_ = requests[0].id;
    std::bitset<kMaxVersions> versions;
    for (const EncodeRequest& request : requests) {
      invariant(request.id == newest_ && request.version < kMaxVersions && !versions[request.version],
                "the versions are of one capture, and differ");
      versions.set(request.version);
      invariant(request.kind == FrameKind::kInner || (requests.size() == 1 && request.version == 0),
                "only inner frames have versions");
      invariant(request.kind != FrameKind::kJoinKey, "a join key is made by encode_join_key");
      invariant(is_key(request.kind) || holds_reference(request), "the slot read holds the reference");
    }
    for (const EncodeRequest& request : requests) refresh(request);
  }

  void keep_only(FrameId reference, std::uint8_t slot) {
    invariant(slot < kSlotCount, "the slot resumed from exists");
    held_ = {};
    held_[slot] = {reference};
    newest_ = reference;
  }

  // Ids that follow need not be above the earlier ones.
  void renumber() { newest_ = {}; }

 private:
  struct Held {
    FrameId id{};
    std::uint8_t version = 0;

    friend bool operator==(const Held&, const Held&) = default;
  };

  [[nodiscard]] bool holds_reference(const EncodeRequest& request) const {
    return request.read_slot < kSlotCount && request.reference != FrameId{} &&
           held_[request.read_slot] == Held{request.reference, request.reference_version};
  }

  void refresh(const EncodeRequest& request) {
    if (is_key(request.kind)) {
      held_.fill({request.id});
    } else if (request.refresh_slot != kNoSlot) {
      invariant(request.refresh_slot < kSlotCount, "the slot refreshed exists");
      invariant(held_[request.refresh_slot].id != request.id, "no two versions refresh one slot");
      held_[request.refresh_slot] = {request.id, request.version};
    }
  }

  std::array<Held, kSlotCount> held_{};
  FrameId newest_{};
};

}  // namespace holdfast
