#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "kits/av1_kit/planning.h"
#include "kits/av1_kit/sealing.h"
#include "media/input/open_input.h"

namespace holdfast {

// Drives a real input as the encoder core would, in real time, and keeps all that comes out.
class SourceDriver {
 public:
  struct Frame {
    Capture capture;
    EncodeRequest request;
    Bytes payload;
    Instant begun;
    Instant finished;
  };

  // Returns the error, or nothing.
  std::string open(InputOptions options);
  void close() { source_.reset(); }

  // Looks at the source only when woken. Returns false if `done` is still false after `limit`.
  bool run_until(const std::function<bool()>& done, Duration limit = 60s);
  bool run_until(SourceState state);
  // Of the newest spine frame. Only one at a time.
  void ask_for_join_key();

  [[nodiscard]] SourceState state() const { return source_->state(); }
  [[nodiscard]] bool is_still_image() const { return source_->is_still_image(); }
  [[nodiscard]] Instant live_since() const { return source_->live_since(); }
  [[nodiscard]] Instant presented_since() const { return source_->presented_since(); }
  [[nodiscard]] std::string notices();

  std::vector<Capture> captures;
  std::vector<Frame> frames;
  std::vector<Frame> join_keys;
  std::vector<AudioPacket> audio;

 private:
  void poll();

  std::mutex mutex_;
  std::condition_variable woken_;
  bool has_news_ = false;
  std::string notices_;
  Planning planning_;
  Sealing sealing_;
  std::optional<Frame> unfinished_;
  Instant join_key_begun_;
  FrameId spine_{};
  int put_off_ = 0;
  std::unique_ptr<Source> source_;
};

}  // namespace holdfast
