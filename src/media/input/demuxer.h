#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

#include "core/base/time.h"
#include "media/input/byte_feed.h"
#include "media/input/ffmpeg.h"
#include "media/input/held_picture.h"
#include "media/input/input_place.h"
#include "media/input/opened_sockets.h"
#include "media/input/page_input.h"
#include "media/input/segment_feed.h"
#include "media/input/ts_gate.h"
#include "media/input/two_lists.h"
#include "transport/net/clock.h"

namespace holdfast::inline media {

// An error that begins so is no fault: the input's server is there, and has no presenter yet.
inline constexpr std::string_view kNobodyPublishes = "nobody is publishing there";
inline constexpr std::string_view kForeignCodec =
    "cannot decode its video, which is AV1 or another codec that FFmpeg cannot take from RTP; publish H.264 "
    "or VP9";

// Whether that error of a Demuxer says only that its input fell silent.
bool is_time_out(const std::string& error);

// One opening of an input. Its calls block until they are done, time out or are told to stop, unless a device
// hangs. Its errors name their cause and no secret.
class Demuxer {
 public:
  // `on_waiting` is called at least ten times a second while it waits for the input, from when a listener has
  // its port. `call` is a connection that is already open, if there is one.
  static tl::expected<std::unique_ptr<Demuxer>, std::string> open(const InputPlace& place,
                                                                  std::stop_token stop,
                                                                  std::function<void()> on_waiting = {},
                                                                  std::unique_ptr<ByteFeed> call = {});
  ~Demuxer();
  void on_waiting(std::function<void()> on_waiting) { on_waiting_ = std::move(on_waiting); }

  // That of the last packet. It is replaced, and its streams with it, when the input brings new tables or a
  // playlist a new run. Then generation() rises.
  [[nodiscard]] AVFormatContext& context() const { return *giver_->context_; }
  [[nodiscard]] int generation() const { return giver_->generation_; }
  [[nodiscard]] bool is(std::string_view format) const { return context().iformat->name == format; }
  [[nodiscard]] bool is_transport_stream() const { return is("mpegts"); }
  // One that serves JPEGs over HTTP, with no timestamps and no end.
  [[nodiscard]] bool is_web_camera() const;
  [[nodiscard]] bool is_page() const { return page_.has_value(); }
  // Only a page can say so.
  [[nodiscard]] bool is_paused() const { return page_ && page_->is_paused(); }
  [[nodiscard]] bool is_playlist() const { return segments_ != nullptr; }
  [[nodiscard]] bool is_live_playlist() const { return is_live_playlist_; }
  [[nodiscard]] bool lists_sound_apart() const { return sound_ != nullptr; }
  // Its demuxer takes whatever follows an image for the next one.
  [[nodiscard]] bool is_run_of_images() const;
  [[nodiscard]] bool is_animation() const { return is("gif") || is("apng"); }
  // Whether its next packets may not exist yet.
  [[nodiscard]] bool may_be_live() const;
  // Whether a sender that is silent is still there.
  [[nodiscard]] bool tells_of_leaving() const {
    return place_.tells_of_leaving || is_kept_alive_ || last_datagram_ != 0;
  }
  // How often a port that takes any sender has been found to have a new one.
  [[nodiscard]] int new_senders() const { return new_senders_; }
  // What FFmpeg opened itself, if anything, unless another thread reads it.
  [[nodiscard]] AVIOContext* connection() const { return connection_; }

  // Null at the end. A closed playlist's part is tried again while the reader has something `in_hand`.
  tl::expected<Owned<AVPacket>, std::string> read(Duration patience, Duration in_hand = {});
  // As TsGate::is_within_a_frame().
  bool is_within_a_frame() { return gate_.is_within_a_frame(); }
  // Whether packets of MPEG-TS have gone missing since the last call.
  bool take_loss() { return gate_.take_loss(); }
  [[nodiscard]] bool has_key_since_loss() const { return gate_.has_key_since_loss(); }
  // Only a page can be asked. Other senders make keys by themselves.
  void ask_for_key() {
    if (page_) page_->ask_for_key();
  }
  // For `on_waiting`. If a live list's pictures have long waited for its sound, they go on until that is
  // back.
  void stop_waiting_for_sound();
  // Why a part of a playlist could not be fetched, if that has happened since the last call.
  std::string take_lost_part();
  // How long the input has kept the present read waiting. Time that this process was paused does not count.
  [[nodiscard]] Duration waited() const { return waited_; }
  [[nodiscard]] std::optional<Instant> heard_until() const {
    return feed_ ? feed_->heard_until() : std::nullopt;
  }
  [[nodiscard]] std::optional<Instant> called_at() const { return feed_ ? feed_->called_at() : std::nullopt; }
  [[nodiscard]] Duration longest_segment() const { return is_playlist() ? segments_->longest() : Duration{}; }
  [[nodiscard]] Duration latency() const { return feed_ ? feed_->latency() : Duration{}; }
  [[nodiscard]] bool has_had_goodbye() const { return feed_ && feed_->has_had_goodbye(); }
  [[nodiscard]] bool is_room() const { return feed_ && feed_->is_from_room(); }
  [[nodiscard]] bool is_copy() const { return feed_ && feed_->is_copy(); }
  [[nodiscard]] Instant backlog_since() const { return feed_ ? feed_->backlog_since() : kLongAgo; }
  // Whether the last packet had arrived some time before it could be read.
  [[nodiscard]] bool was_held() const { return flushes_ || gate_.stop() != TsGate::Stop::kNone; }

 private:
  Demuxer(const InputPlace& place, std::stop_token stop)
      : place_(place), stop_(std::move(stop)), gate_(place.takes_any_sender) {}

  tl::expected<void, std::string> connect();
  int await_rtp();
  int follow_fragments();
  int open_playlist(Opened first);
  int open_run();
  int adjust();
  void hear_rist(Duration step);
  int open_context(const AVInputFormat* format, AVDictionary** options);
  static int open_part(AVFormatContext* input, AVIOContext** opened, const char* url, int flags,
                       AVDictionary** options);
  [[nodiscard]] bool may_be_endless() const;
  tl::expected<Owned<AVPacket>, std::string> read_own(Duration patience, Duration in_hand);
  tl::expected<void, std::string> look_ahead(AVMediaType type, Duration patience, Duration in_hand);
  tl::expected<void, std::string> look_ahead_for_sound(Duration patience, Duration in_hand);
  int go_on();
  int refuse(std::string cause);
  void start_waiting(Duration patience);
  static int read_feed(void* demuxer, std::uint8_t* into, int size);
  static int must_give_up(void* demuxer);
  [[nodiscard]] bool is_out_of_patience() const;
  [[nodiscard]] std::string explain(int error) const;

  const InputPlace place_;
  OpenedSockets sockets_;
  std::stop_token stop_;
  std::function<void()> on_waiting_;
  std::atomic<Duration> patience_ = Duration::max();
  std::atomic<Duration> waited_;
  std::atomic<Instant> asked_at_;
  std::atomic<Instant> interrupts_at_ = kNever;
  int generation_ = 0;
  int new_senders_ = 0;
  bool is_opening_ = false;
  bool has_no_size_ = false;
  bool is_kept_alive_ = false;
  std::string refusal_;

  // Only for a playlist.
  Opened playlist_text_;  // while it is being opened
  SegmentFeed* segments_ = nullptr;
  bool is_live_playlist_ = false;
  int lost_run_ = 0;  // why one could not be opened, as an AVERROR

  // Only if it lists its sound apart.
  std::unique_ptr<Demuxer> sound_;
  const Demuxer* giver_ = this;
  TwoLists turns_;
  Owned<AVPacket> next_;
  Duration next_stamp_{};
  bool has_ended_ = false;

  // Only for RIST, whose sender reports several times a second even if it has nothing to send.
  std::int64_t last_datagram_ = 0;
  Duration unheard_{};

  // Only for RTP. An interrupted read makes FFmpeg flush its parsers.
  std::optional<HeldPicture> held_picture_;
  bool flushes_ = false;

  std::optional<PageInput> page_;

  // Only for a pipe, an SRT call, a playlist and MPEG-TS. FFmpeg reads other inputs itself.
  std::unique_ptr<ByteFeed> feed_;
  TsGate gate_;
  Owned<AVIOContext> io_;

  Owned<AVFormatContext> context_;
  AVIOContext* connection_ = nullptr;  // the context's, or the feed's
};

}  // namespace holdfast::inline media
