#include "av1/version_coder.h"

#include <algorithm>

namespace holdfast {
namespace {

constexpr int kUsualSpeed = 7;
// At the usual speed a large frame outlasts its period, and the next one then has further to predict.
constexpr int kBriskSpeed = 8;
constexpr int kHurriedSpeed = 9;
constexpr int kFastestSpeed = 10;

constexpr EncodeRequest kKey{.kind = FrameKind::kSharedKey};

}  // namespace

VersionCoder::VersionCoder(PictureSize size) : encoder_(size) {
  const Bytes key = encode(std::make_shared<Picture>(size), kKey, kCoarsestQuantizer, kUsualSpeed);
  const ByteView header = sequence_header(key);
  header_.assign(header.begin(), header.end());
}

bool VersionCoder::holds(std::uint8_t slot, const Reference& reference) const {
  return held_[slot] == reference.decoded;
}

CodedFrame VersionCoder::encode_key(const SharedPicture& picture, int quantizer) {
  CodedFrame key{encode(picture, kKey, quantizer, kUsualSpeed),
                 std::make_shared<Picture>(encoder_.decoded(0))};
  held_.fill(key.decoded);
  return key;
}

CodedFrame VersionCoder::predict(const SharedPicture& picture, const EncodeRequest& request,
                                 const Reference& reference, int quantizer, bool is_large) {
  if (!holds(request.read_slot, reference)) {
    load(request.read_slot, reference);
    show_original(request.read_slot, reference);
  }
  // In a hurry libaom skips blocks that match the input that it compares with, which leaves them stale unless
  // the reference was made from that.
  const int fastest = compared_input(request.read_slot) == reference.original ? kHurriedSpeed : kBriskSpeed;
  CodedFrame frame{.payload = encode(picture, request, quantizer, is_large ? fastest : kUsualSpeed)};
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
void VersionCoder::show_original(std::uint8_t slot, const Reference& reference) {
  encode(reference.original, {.kind = FrameKind::kSpine, .read_slot = slot}, kCoarsestQuantizer,
         kFastestSpeed);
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
