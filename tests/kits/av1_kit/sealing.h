#pragma once

#include "core/base/slots.h"
#include "core/source/source.h"
#include "core/wire/frame.h"

namespace holdfast {

// Chains the checksums of one run's frames, as the encoder core does when it publishes them.
struct Sealing {
  Frame seal(const EncodeRequest& request, ByteView payload) {
    Frame frame = Frame::seal({.epoch = epoch,
                               .id = request.id,
                               .kind = request.kind,
                               .reference = request.reference,
                               .read_slot = request.read_slot,
                               .refresh_slot = request.refresh_slot,
                               .reference_checksum = is_key(request.kind) ? 0 : checksums[request.read_slot]},
                              payload);
    checksums.store(request.kind, request.refresh_slot, frame.picture_checksum());
    return frame;
  }

  Epoch epoch{1};
  Slots<std::uint64_t> checksums;
};

}  // namespace holdfast
