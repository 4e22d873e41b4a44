#include "control/bulletin/bulletin_changes.h"

#include <zstd.h>

#include <algorithm>
#include <bit>

#include "control/bulletin/bulletin.h"

namespace holdfast::inline control {
namespace {

// Each costs a host a copy of the whole text.
constexpr std::size_t kMostSteps = 64;
constexpr std::size_t kMaxSignedBytes = kMaxBulletinBytes + 1024;

std::optional<std::string> frame_between(std::string_view last, std::string_view next) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> coder(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(coder.get(), ZSTD_c_enableLongDistanceMatching, 1);
  ZSTD_CCtx_setParameter(coder.get(), ZSTD_c_windowLog,
                         std::max(static_cast<int>(std::bit_width(last.size() + next.size())), 10));
  ZSTD_CCtx_setParameter(coder.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_refPrefix(coder.get(), last.data(), last.size());
  std::string frame(ZSTD_compressBound(next.size()), '\0');
  const std::size_t size = ZSTD_compress2(coder.get(), frame.data(), frame.size(), next.data(), next.size());
  return ZSTD_isError(size) != 0 ? std::nullopt : std::optional(frame.substr(0, size));
}

}  // namespace

void BulletinChanges::add(std::string_view last, std::string_view next) {
  if (last == next) return;
  std::optional<std::string> frame = frame_between(last, next);
  if (!frame) return steps_.clear();
  steps_.push_back(std::make_shared<Step>(std::string(signature_of(last)), *std::move(frame)));
  std::size_t bytes = 0;
  for (const auto& step : steps_) bytes += step->frame.size();
  for (; steps_.size() > kMostSteps || bytes > next.size(); steps_.pop_front())
    bytes -= steps_.front()->frame.size();
}

std::optional<std::string> BulletinChanges::since(std::string_view signature) const {
  auto step = std::ranges::find(steps_, signature, &Step::from);
  if (step == steps_.end()) return std::nullopt;
  std::string changes;
  for (; step != steps_.end(); ++step) changes += (*step)->frame;
  return changes;
}

std::optional<std::string> apply_changes(std::string text, std::string_view changes) {
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decoder(ZSTD_createDCtx(), ZSTD_freeDCtx);
  std::string next;
  for (std::size_t steps = 0; !changes.empty(); ++steps) {
    const std::size_t frame_size = ZSTD_findFrameCompressedSize(changes.data(), changes.size());
    const auto size = ZSTD_getFrameContentSize(changes.data(), changes.size());
    if (steps == kMostSteps || ZSTD_isError(frame_size) != 0 || size > kMaxSignedBytes) return std::nullopt;
    next.resize(size);
    ZSTD_DCtx_refPrefix(decoder.get(), text.data(), text.size());
    if (ZSTD_decompressDCtx(decoder.get(), next.data(), next.size(), changes.data(), frame_size) != size)
      return std::nullopt;
    text.swap(next);
    changes.remove_prefix(frame_size);
  }
  return text;
}

}  // namespace holdfast::inline control
