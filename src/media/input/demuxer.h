#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>
#include <vector>

#include "core/base/time.h"
#include "media/input/byte_feed.h"
#include "media/input/dash_end.h"
#include "media/input/ffmpeg.h"
#include "media/input/held_picture.h"
#include "media/input/input_place.h"
#include "media/input/opened_sockets.h"
#include "media/input/rendition_joint.h"
#include "media/input/segment_watch.h"
#include "media/input/ts_gate.h"
#include "transport/net/clock.h"

namespace holdfast::inline media {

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
  [[nodiscard]] auto open_again() const { return open(place_, stop_); }
  void on_waiting(std::function<void()> on_waiting) { on_waiting_ = std::move(on_waiting); }

  // It is replaced, and its streams with it, when the input brings new tables. Then generation() rises.
  [[nodiscard]] AVFormatContext& context() const { return *context_; }
  [[nodiscard]] int generation() const { return generation_; }
  [[nodiscard]] bool is(std::string_view format) const { return context_->iformat->name == format; }
  [[nodiscard]] bool is_transport_stream() const { return is("mpegts"); }
  // One that serves JPEGs over HTTP, with no timestamps and no end.
  [[nodiscard]] bool is_web_camera() const;
  [[nodiscard]] bool is_live_playlist() const { return is("hls") && context_->duration <= 0; }
  [[nodiscard]] bool is_download_of_no_size() const { return has_no_size_ && !is("hls"); }
  // It comes over HTTP, and states neither its size nor its length.
  [[nodiscard]] bool is_endless_download() const;
  [[nodiscard]] Instant opened_at() const { return opened_at_; }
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
  // The next read gives it again.
  void put_back(Owned<AVPacket> packet) { put_back_.push_back(std::move(packet)); }
  // Its bytes have ended in an error, though some packets may still be left.
  [[nodiscard]] bool has_broken_off() const { return context_->pb != nullptr && context_->pb->error < 0; }
  // That is how FFmpeg reports the orderly close of an answer with no length.
  [[nodiscard]] bool was_closed() const { return has_broken_off() && context_->pb->error == AVERROR(EIO); }
  // To FFmpeg, an answer in chunks ends alike with its last chunk and without, but it hangs up only at that.
  [[nodiscard]] bool is_still_connected() const { return sockets_.has_connection(); }
  // Why a part of a playlist was left out, if one was since the last call.
  std::string take_lost_part() { return std::exchange(lost_part_, {}); }
  // How long the input has kept the present read waiting. Time that this process was paused does not count.
  [[nodiscard]] Duration waited() const { return waited_; }
  [[nodiscard]] std::optional<Instant> heard_until() const {
    return feed_ ? feed_->heard_until() : std::nullopt;
  }
  // Whether the last packet had arrived some time before it could be read.
  [[nodiscard]] bool was_held() const { return flushes_ || gate_.stop() != TsGate::Stop::kNone; }

 private:
  Demuxer(const InputPlace& place, std::stop_token stop)
      : place_(place), url_(place.url), stop_(std::move(stop)), gate_(place.takes_any_sender) {}

  tl::expected<void, std::string> connect();
  int await_rtp(const AVDictionary* options);
  int follow_fragments();
  int adjust();
  int watch_playlist();
  void hear_rist(Duration step);
  int open_context(const AVInputFormat* format, AVDictionary** options);
  static int open_part(AVFormatContext* input, AVIOContext** opened, const char* url, int flags,
                       AVDictionary** options);
  int open_watched_playlist();
  bool open_at_joint();
  bool wait_for_joint();
  bool begin_at_near_joint();
  bool read_tail(AVPacket& packet);
  void pass_joint();
  void skip_to_joint(AVIOContext& part);
  bool has_come_before(const AVPacket& packet);
  bool wait_to_try_part_again();
  bool pause(Duration length);
  void start_waiting(Duration patience);
  static int read_feed(void* demuxer, std::uint8_t* into, int size);
  static int must_give_up(void* demuxer);
  [[nodiscard]] bool is_out_of_patience() const;
  [[nodiscard]] std::string explain(int error) const;

  const InputPlace place_;
  std::string url_;  // of the one variant that is played, if that has to be watched
  const Instant opened_at_ = monotonic_now();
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
  Duration in_hand_{};  // as the present read began
  bool is_kept_alive_ = false;
  int last_opening_ = 0;  // of a part, as an AVERROR
  std::string lost_part_;
  std::vector<Owned<AVPacket>> put_back_;

  // Only for live DASH.
  std::deque<std::size_t> dash_packets_;  // hashes of the latest
  std::optional<DashEnd> dash_end_;

  std::string first_list_;                // a playlist's text, while it is being opened
  std::optional<SegmentWatch> segments_;  // only for a playlist with a discontinuity

  // Only for a master playlist that lists its sound apart.
  std::optional<RenditionJoint> joint_;
  enum class JointSearch : std::uint8_t { kNone, kLive, kClosed, kFailed, kOver };
  JointSearch joint_search_ = JointSearch::kNone;

  // Only for RIST, whose sender reports several times a second even if it has nothing to send.
  std::int64_t last_datagram_ = 0;
  Duration unheard_{};

  // Only for RTP. An interrupted read makes FFmpeg flush its parsers.
  std::optional<HeldPicture> held_picture_;
  bool flushes_ = false;

  // Only for a pipe, an SRT call and MPEG-TS. FFmpeg reads other inputs itself.
  std::unique_ptr<ByteFeed> feed_;
  TsGate gate_;
  Owned<AVIOContext> io_;

  Owned<AVFormatContext> context_;
  Owned<AVFormatContext> beyond_joint_;  // the next, while a list's tail is read
  AVIOContext* connection_ = nullptr;    // the context's, or the feed's
};

}  // namespace holdfast::inline media
