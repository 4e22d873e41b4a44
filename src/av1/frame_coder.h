#pragma once

#include <array>
#include <optional>

#include "av1/aom_encoder.h"
#include "av1/picture.h"
#include "av1/quantizer.h"
#include "codec/slot_table.h"
#include "codec/source.h"

namespace holdfast {

struct CodedFrame {
  Bytes payload;
  SharedPicture decoded;  // what a decoder will show; not kept for an inner frame
};

// Encodes the stream's frames as the core asks, under the bit rate cap. It blocks, and has no clock.
class FrameCoder {
 public:
  explicit FrameCoder(double max_mbps) : quantizer_(max_mbps) {}

  CodedFrame encode(Instant now, const SharedPicture& picture, const EncodeRequest& request);

 private:
  std::optional<AomEncoder> encoder_;
  Quantizer quantizer_;
  SlotTable slots_;
  std::array<SharedPicture, kSlotCount> originals_;  // what each slot's frame was made from
  FrameId newest_{};
  FrameId newest_spine_{};
};

// Makes lossless keys with the stream's own sequence header, so that the stream decodes on from them.
class JoinKeyCoder {
 public:
  Bytes encode(const Picture& decoded);

 private:
  std::optional<AomEncoder> encoder_;
};

}  // namespace holdfast
