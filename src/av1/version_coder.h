#pragma once

#include <array>
#include <optional>

#include "av1/aom_encoder.h"
#include "av1/picture.h"
#include "av1/quantizer.h"
#include "codec/source.h"

namespace holdfast {

// What a slot holds.
struct Reference {
  SharedPicture original;
  SharedPicture decoded;
};

struct CodedFrame {
  Bytes payload;
  SharedPicture decoded;  // what a decoder will show; null if no slot keeps it
};

// One libaom encoder that can predict from any reference, whichever encoder or process made it.
class VersionCoder {
 public:
  // Takes some tens of milliseconds, so that no later frame waits for libaom to set itself up.
  explicit VersionCoder(PictureSize size, Parallelism parallelism = Parallelism::kNarrow);

  [[nodiscard]] PictureSize size() const { return encoder_.size(); }
  [[nodiscard]] ByteView header() const { return header_; }
  [[nodiscard]] bool holds(std::uint8_t slot, const Reference& reference) const;

  CodedFrame encode_key(const SharedPicture& picture, int quantizer);
  CodedFrame predict(const SharedPicture& picture, const EncodeRequest& request, const Reference& reference,
                     Quality quality, bool is_large);

 private:
  void load(std::uint8_t slot, const Reference& reference);
  void compare_with(const SharedPicture& input, std::uint8_t slot);
  Bytes encode(const SharedPicture& picture, const EncodeRequest& request, int quantizer, int speed);
  [[nodiscard]] const SharedPicture& compared_input(std::uint8_t slot) const;

  AomEncoder encoder_;
  Bytes header_;
  std::array<SharedPicture, kSlotCount> held_;
  // libaom finds what moved by comparing with one of these inputs, whatever the reference is.
  SharedPicture last_input_;
  SharedPicture last_spine_input_;
  std::uint8_t last_refreshed_ = kNoSlot;
};

inline void fit(std::optional<VersionCoder>& coder, PictureSize size,
                Parallelism parallelism = Parallelism::kNarrow) {
  if (!coder || coder->size() != size) coder.emplace(size, parallelism);
}

}  // namespace holdfast
