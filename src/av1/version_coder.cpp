#include "av1/version_coder.h"

#include <algorithm>

#include "av1/obu.h"

namespace holdfast {
namespace {

constexpr int kUsualSpeed = 7;
// At the usual speed a large frame outlasts its period, and the next one then has further to predict.
constexpr int kBriskSpeed = 8;
constexpr int kHurriedSpeed = 9;
constexpr int kFastestSpeed = 10;

constexpr EncodeRequest kKey{.kind = FrameKind::kSharedKey};

}  // namespace

VersionCoder::VersionCoder(PictureSize size, Parallelism parallelism) : encoder_(size, parallelism) {
  const auto blank = std::make_shared<Picture>(size);
  const Bytes key = encode(blank, kKey, kCoarsestQuantizer, kUsualSpeed);
  const ByteView header = sequence_header(key);
  header_.assign(header.begin(), header.end());
  // The first frame of its upper layer finds no motion, and would code a scrolling page anew.
  encode(blank, {.kind = FrameKind::kInner, .read_slot = 0}, kCoarsestQuantizer, kUsualSpeed);
}

bool VersionCoder::holds(std::uint8_t slot, const Reference& reference) const {
  return held_[slot] == reference.decoded;
}

CodedFrame VersionCoder::encode_key(const SharedPicture& picture, int quantizer) {
  const int speed = quantizer == kLosslessQuantizer ? kFastestSpeed : kUsualSpeed;
  CodedFrame key{encode(picture, kKey, quantizer, speed), std::make_shared<Picture>(encoder_.decoded(0))};
  held_.fill(key.decoded);
  return key;
}

CodedFrame VersionCoder::predict(const SharedPicture& picture, const EncodeRequest& request,
                                 const Reference& reference, Quality quality, bool is_large) {
  const bool is_foreign = !holds(request.read_slot, reference);
  if (is_foreign) load(request.read_slot, reference);
  if (quality.is_afresh) {
    // libaom tries a palette, which suits text, only on blocks that it believes have changed.
    compare_with(std::make_shared<Picture>(size()), request.read_slot);
  } else if (is_foreign) {
    compare_with(reference.original, request.read_slot);
  }
  // In a hurry libaom skips blocks that match the input that it compares with, which leaves them stale unless
  // the reference was made from that.
  const bool may_hurry = compared_input(request.read_slot) == reference.original && !quality.is_sharper;
  const int fastest = may_hurry ? kHurriedSpeed : kBriskSpeed;
  CodedFrame frame{.payload = encode(picture, request, quality.quantizer, is_large ? fastest : kUsualSpeed)};
  if (request.refresh_slot != kNoSlot) {
    frame.decoded = held_[request.refresh_slot] =
        std::make_shared<Picture>(encoder_.decoded(request.refresh_slot));
  }
  return frame;
}

void VersionCoder::load(std::uint8_t slot, const Reference& reference) {
  // After a key all slots share one buffer.
  std::ranges::replace(held_, SharedPicture(held_[slot]), nullptr);
  encoder_.load(slot, *reference.decoded);
  held_[slot] = reference.decoded;
}

// libaom has no call that sets the input to compare with, so this encodes it and drops the frame.
void VersionCoder::compare_with(const SharedPicture& input, std::uint8_t slot) {
  encode(input, {.kind = FrameKind::kSpine, .read_slot = slot}, kCoarsestQuantizer, kFastestSpeed);
}

const SharedPicture& VersionCoder::compared_input(std::uint8_t slot) const {
  return slot == last_refreshed_ ? last_input_ : last_spine_input_;
}

Bytes VersionCoder::encode(const SharedPicture& picture, const EncodeRequest& request, int quantizer,
                           int speed) {
  last_input_ = picture;
  if (request.kind != FrameKind::kInner) last_spine_input_ = picture;
  last_refreshed_ = request.refresh_slot;
  return encoder_.encode(*picture, request, quantizer, speed);
}

}  // namespace holdfast
