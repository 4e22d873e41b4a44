#pragma once

#include <chrono>
#include <functional>

#include "media/input/ffmpeg.h"

namespace holdfast::inline media {

// From the lecture's start.
using ReplayTime = std::chrono::milliseconds;
using Packets = std::vector<Owned<AVPacket>>;

// Throws if `result` is one of FFmpeg's errors.
void require_success(int result, const std::string& failure);

// One of FFmpeg's encoders.
class PacketCoder {
 public:
  PacketCoder(const std::string& name, const std::vector<std::pair<std::string, std::string>>& options,
              const std::function<void(AVCodecContext&)>& describe);

  // With no frame, it gives what it has held back.
  Packets code(const AVFrame* frame);
  [[nodiscard]] const AVCodecContext& context() const { return *context_; }

 private:
  Owned<AVCodecContext> context_;
};

}  // namespace holdfast::inline media
