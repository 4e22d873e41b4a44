#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <tl/expected.hpp>

#include "base/time.h"
#include "input/ffmpeg.h"
#include "input/input_place.h"
#include "net/descriptor.h"

namespace holdfast {

// One opening of an input. Its calls block until they are done, time out or are told to stop, and its errors
// name their cause and no secret.
class Demuxer {
 public:
  // If the place listens, `on_listening` is called while it waits for a sender, perhaps many times.
  static tl::expected<std::unique_ptr<Demuxer>, std::string> open(const InputPlace& place,
                                                                  std::stop_token stop,
                                                                  std::function<void()> on_listening = {});

  [[nodiscard]] AVFormatContext& context() const { return *context_; }
  // Null at the end.
  tl::expected<Owned<AVPacket>, std::string> read();

 private:
  Demuxer(InputKind kind, std::stop_token stop) : kind_(kind), stop_(std::move(stop)) {}

  tl::expected<void, std::string> connect(const InputPlace& place);
  tl::expected<std::string, std::string> wait_for_pipe(const std::string& path);
  static int must_give_up(void* demuxer);
  [[nodiscard]] std::string explain(int error) const;

  InputKind kind_;
  std::stop_token stop_;
  bool may_quote_ = false;  // it has no URL, so FFmpeg's messages hold no secret
  std::function<void()> on_listening_;
  std::atomic<Instant> deadline_ = kNever;
  std::optional<Descriptor> pipe_;
  Owned<AVFormatContext> context_;
};

}  // namespace holdfast
