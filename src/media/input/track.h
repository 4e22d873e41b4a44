#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <stop_token>
#include <string>
#include <thread>
#include <tl/expected.hpp>
#include <vector>

#include "media/input/arrears.h"
#include "media/input/ffmpeg.h"
#include "media/input/opus_packer.h"
#include "media/input/outlet.h"
#include "media/input/picture_converter.h"
#include "media/input/picture_corrector.h"
#include "media/input/timeline.h"

namespace holdfast::inline media {

// Decodes an input's pictures, or its sound, on a thread of its own, and passes each frame on when it is due.
// A track of live pictures rests in a standby, and while it is off the air: it leaves packets in its queue,
// and shows nothing. Once it is woken it is behind, until it has shown the pictures that the class has not
// had.
class Track {
 public:
  // What turns one stream's packets into frames.
  struct Decoder {
    Owned<AVCodecContext> codec;
    PictureCorrector corrector;
  };
  static tl::expected<std::unique_ptr<Decoder>, std::string> open_decoder(const AVStream& stream,
                                                                          bool may_be_live);

  // `line` is that of its sender's stamps, if they are kept.
  Track(AVMediaType type, InputKind kind, Timeline& timeline, Outlet& output, std::uint16_t line = 0);

  [[nodiscard]] std::uint64_t packets() const { return packets_; }
  [[nodiscard]] bool has_shown_a_picture() const { return has_shown_; }
  // Whether a packet has failed to decode since the last call.
  bool take_failure() { return has_failed_.exchange(false); }
  // Its decoder has all that it needs for now.
  bool has_queued();

  // Waits while the queue is full. The first packet brings a decoder, and so does the first of another codec.
  // At a new sender's first packet, the pictures that the decoder holds back are dropped.
  void push(const std::stop_token& stop, Owned<AVPacket> packet, std::unique_ptr<Decoder> decoder,
            bool is_new_sender = false);
  // The source is about to be disconnected, and no picture that has been read may make it live again.
  void note_silence();
  // Makes the source live again, even if the screen is still.
  void show_again();
  // The sender made no picture after those that were pushed, up to that stamp.
  void confirm_still(Duration stamp);
  // Waits until all that was pushed has been played.
  void finish(const std::stop_token& stop);

 private:
  struct Queued {
    Owned<AVPacket> packet;  // null at the end
    Instant read;
    std::unique_ptr<Decoder> decoder;
    bool is_new_sender = false;
    bool is_fresh_start = false;

    [[nodiscard]] std::size_t bytes() const;
  };

  void enqueue(const std::stop_token& stop, Queued queued);
  [[nodiscard]] bool has_room() const;
  bool has_queued_key();
  void run(const std::stop_token& stop);
  std::optional<Queued> take_packet(const std::stop_token& stop);
  // These four need the lock.
  void rest(const std::stop_token& stop, std::unique_lock<std::mutex>& lock);
  std::vector<Arrears::Packet> drop_needless(Instant needed_from);
  void drop_first(std::ptrdiff_t count);
  void pass_on(const SharedPicture& picture, Instant now, Instant next_at);
  bool is_too_late(const AVPacket& packet, Instant read);
  void drop_held_pictures();
  void decode(const std::stop_token& stop, const AVPacket* packet, Instant read);
  void cue(const std::stop_token& stop, const AVFrame& first);
  void hold_picture(const std::stop_token& stop, Owned<AVFrame> frame, Instant at);
  bool wait_for_held_picture(const std::stop_token& stop);
  void follow_recording();
  // It is the right one until `next_at`.
  void show_held_picture(const std::stop_token& stop, Instant next_at = kNever);
  void wait_for_sound(const std::stop_token& stop);
  void play(const std::stop_token& stop, const AVFrame& frame, Instant read);

  const bool is_video_;
  const InputKind kind_;
  Timeline& timeline_;
  Outlet& output_;
  const std::uint16_t line_;

  // The pushing thread's.
  std::uint64_t packets_ = 0;
  AVCodecID codec_ = AV_CODEC_ID_NONE;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Queued> queue_;
  std::size_t queued_bytes_ = 0;
  SharedPicture shown_;
  std::optional<Made> shown_made_;
  SenderStamp shown_by_sender_;
  bool is_idle_ = false;
  bool has_news_ = false;   // for one that rests
  bool is_behind_ = false;  // or it rests
  Instant silent_at_ = kLongAgo;
  Arrears arrears_;

  // The decoding thread's.
  std::unique_ptr<Decoder> decoder_;
  Duration frame_stamp_{};
  Owned<AVFrame> held_;  // until the next picture tells whether this one would be seen
  Duration held_stamp_{};
  Instant held_read_;
  Instant held_at_;
  std::optional<Instant> held_start_;    // of the recording, by which that was reckoned
  Instant shown_at_ = kLongAgo;          // when the last one was due
  std::optional<Duration> shown_stamp_;  // unless those after it were dropped
  Instant shown_really_ = kLongAgo;
  bool is_resting_ = false;
  Instant rested_until_ = kLongAgo;
  std::atomic<bool> has_shown_ = false;
  std::atomic<bool> has_failed_ = false;
  PictureConverter converter_;
  OpusPacker packer_;
  Instant unpacked_made_ = kNever;  // the earliest of the samples that wait in that
  std::jthread thread_;
};

}  // namespace holdfast::inline media
