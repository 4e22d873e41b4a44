#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <stop_token>
#include <thread>

#include "av1/av1_source.h"
#include "input/ffmpeg.h"
#include "input/opus_packer.h"
#include "input/picture_converter.h"
#include "input/timeline.h"

namespace holdfast {

// Decodes an input's pictures, or its sound, on a thread of its own, and passes each frame on when it is due.
class Track {
 public:
  // Null if FFmpeg has no decoder for the stream.
  static Owned<AVCodecContext> open_decoder(const AVStream& stream, InputKind kind);

  Track(const AVStream& stream, Owned<AVCodecContext> decoder, InputKind kind, Timeline& timeline,
        Av1Source& output);

  [[nodiscard]] int stream_index() const { return stream_index_; }
  [[nodiscard]] std::uint64_t packets() const { return packets_; }

  // Waits while the queue is full.
  void push(const std::stop_token& stop, Owned<AVPacket> packet);
  // Waits until all that was pushed has been played.
  void finish(const std::stop_token& stop);

 private:
  struct Queued {
    Owned<AVPacket> packet;  // null at the end
    Instant read;
  };

  void restamp(AVPacket& packet);
  void enqueue(const std::stop_token& stop, Queued queued);
  [[nodiscard]] bool has_room() const;
  void run(const std::stop_token& stop);
  void pass_on(const std::stop_token& stop, const AVFrame& frame, Instant read);

  const int stream_index_;
  const bool is_video_;
  const AVRational time_base_;
  const InputKind kind_;
  Timeline& timeline_;
  Av1Source& output_;

  // The pushing thread's.
  std::uint64_t packets_ = 0;
  std::int64_t last_stamp_ = 0;
  std::int64_t next_stamp_ = 0;
  std::int64_t splice_ = 0;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Queued> queue_;
  std::size_t queued_bytes_ = 0;

  // The decoding thread's.
  Owned<AVCodecContext> decoder_;
  Duration frame_stamp_{};
  PictureConverter converter_;
  OpusPacker packer_;
  std::jthread thread_;
};

}  // namespace holdfast
