#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <tl/expected.hpp>

#include "media/input/demuxer.h"
#include "media/input/device_thread.h"
#include "media/input/display_watch.h"
#include "media/input/growing_file.h"
#include "media/input/outlet.h"
#include "media/input/print_taker.h"
#include "media/input/recording_end.h"
#include "media/input/splicer.h"
#include "media/input/stream_choice.h"
#include "media/input/timeline.h"
#include "media/input/track.h"

namespace holdfast::inline media {

struct WantedTracks {
  bool pictures = true;  // whoever brings the pictures sets the source's state
  bool sound = true;

  [[nodiscard]] AVMediaType leading() const { return pictures ? AVMEDIA_TYPE_VIDEO : AVMEDIA_TYPE_AUDIO; }
};

// Plays one opening of an input.
class Playback {
 public:
  using Tell = std::function<void(const std::string&)>;

  // A device is read on `device_thread`, which is null for other inputs.
  Playback(std::shared_ptr<Demuxer> demuxer, DeviceThread* device_thread, const InputPlace& place,
           WantedTracks wanted, Outlet& output, Tell tell);
  Playback(const Playback&) = delete;
  Playback& operator=(const Playback&) = delete;
  ~Playback();

  // Succeeds if the input came to its end. Either way, all that was read has been played.
  tl::expected<void, std::string> run(const std::stop_token& stop);

  // After run(): its last picture is to stay up.
  [[nodiscard]] bool was_an_image() const;

 private:
  // A track, and the stream that feeds it now.
  struct Route {
    std::optional<Track> track;
    StreamChoice choice;
    AVCodecID codec = AV_CODEC_ID_NONE;
    Bytes header;  // of that codec
    Duration newest_stamp{};
  };

  tl::expected<void, std::string> read_to_end(const std::stop_token& stop);
  tl::expected<Owned<AVPacket>, std::string> read(const std::stop_token& stop);
  tl::expected<void, std::string> deliver(const std::stop_token& stop, Owned<AVPacket> packet);
  void place_in_time(AVPacket& packet, Route& route);
  void date(Instant now, Duration stamp, bool is_video, bool is_joint);
  void note_picture(Instant now, const AVPacket& packet);
  Duration slow_frame_period(Duration picture);
  bool has_waited_out_a_still(Duration picture, Duration period);
  void play_out(const std::stop_token& stop);
  bool is_supplied(AVMediaType type);
  [[nodiscard]] bool has_shown_a_picture() const;
  // After a silence, one more of these tells of the next sender.
  [[nodiscard]] int joints() const { return splicer_.joints() + new_senders_; }
  void notice_own_pause();
  void notice_loss();
  bool may_show_the_past(const AVPacket& picture);
  void notice_damage();
  void tell_of_lost_part();
  Duration patience();
  void notice_silence(Duration waited);

  const std::shared_ptr<Demuxer> demuxer_;
  DeviceThread* device_thread_;
  const InputPlace& place_;
  WantedTracks wanted_;
  Outlet& output_;
  const Duration latency_;
  Tell tell_;
  std::shared_ptr<DisplayWatch> display_;
  const bool is_web_camera_;
  // Of its sender's stamps. Zero for a device, and for a file, which keeps step by its place.
  const std::uint16_t line_;
  Instant kept_up_at_ = kLongAgo;
  Instant back_at_ = kLongAgo;  // after a silence
  Duration newest_picture_{};
  std::optional<Duration> before_long_loss_;  // the last picture before it, until the next key
  Instant awake_at_ = kNever;
  Instant read_at_;           // of the last packet that had a place in time
  std::int64_t samples_ = 0;  // that a microphone has given
  bool has_sound_ = false;    // even if it is not wanted
  bool is_silent_ = false;
  bool may_be_late_;                        // it is made elsewhere, as the lecture goes on
  int new_senders_ = 0;                     // up to the last packet
  std::optional<int> pictures_since_loss_;  // before the lecture's start, until a key comes
  std::optional<int> joints_at_silence_;    // until the next picture is read
  Duration first_picture_{};
  Duration sound_at_last_picture_{};
  Duration still_until_ = Duration::min();
  std::optional<GrowingFile> file_;
  std::optional<PrintTaker> print_taker_;
  RecordingEnd end_;
  Splicer splicer_;
  Timeline timeline_;
  Route pictures_;
  Route sound_;
};

}  // namespace holdfast::inline media
