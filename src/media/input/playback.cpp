#include "media/input/playback.h"

#include <cstdlib>
#include <utility>
#include <vector>

#include "transport/net/clock.h"
#include "transport/net/wait.h"
#include "transport/srt/call_kind.h"

namespace holdfast::inline media {
namespace {

// In packets, which is about 10 s. A live input does not say beforehand what it will send.
constexpr std::uint64_t kMaxSoundBeforeVideo = 500;
// Sound never pauses, so a sender that has sound and sends nothing has gone. It is hung up on only later.
constexpr Duration kDisconnectedSilence = 1s;
constexpr Duration kLiveSilence = 3s;
constexpr Duration kRecordingSilence = 30s;
constexpr Duration kLongestStill = 24h;
// So much sound with no picture is a screen that stands still.
constexpr Duration kShortestStill = 500ms;
// With fewer pictures, the delay would fall again between them.
constexpr Duration kLongestFramePeriod = 1500ms;
// The reader looks up at least every 100 ms.
constexpr Duration kShortestOwnPause = 250ms;
constexpr Duration kShortestStall = 150ms;
// How far a sender's pictures may trail its sound.
constexpr Duration kInterleave = 1s;
constexpr Duration kBacklogArrives = 1s;
// A copier holds a few seconds for an encoder that has yet to answer.
constexpr Duration kLongestBacklog = 30s;
// Near the end of a file, the reader keeps only so far ahead.
constexpr Duration kEnoughInHand = 1s;
constexpr Duration kFilePollPeriod = 20ms;
constexpr Duration kKeepUpPeriod = 100ms;
// So many that came before a loss may be read after it is noticed.
constexpr int kPicturesInTheDemuxer = 2;
// A photograph may have a few images behind it, such as a depth map, or any other bytes. More are a film.
constexpr std::size_t kMaxPartsOfImage = 8;

// As long as two of its pictures, which may be few.
Duration longest_pause_of(const Demuxer& device) {
  const AVRational rate = device.context().streams[0]->avg_frame_rate;
  return rate.num > 0 ? from_seconds(2 / av_q2d(rate)) : Duration{};
}

Timeline::Recording kind_of_recording(const Demuxer& demuxer, const InputPlace& place) {
  if (demuxer.is_live_playlist()) return Timeline::Recording::kBroadcast;
  return place.is_pipe ? Timeline::Recording::kMayBeLive : Timeline::Recording::kWhole;
}

// Whether a standby can hurry through it to where the leader is.
bool has_a_place(const Demuxer& demuxer, const InputPlace& place) {
  const auto names = [&](const char* word) { return place.url.find(word) != std::string::npos; };
  if (place.device == "lavfi") return names("movie") && !names("loop") && !names("realtime");
  return !place.is_pipe && !demuxer.is_live_playlist() && !demuxer.is("image2") &&
         !demuxer.is_run_of_images();
}

// How long SRT holds each packet back, to have time to resend it.
Duration latency_of(const InputPlace& place) {
  if (!place.url.starts_with("srt:")) return {};
  for (const char* name : {"rcvlatency", "latency", "tsbpddelay"}) {
    if (const auto microseconds = place.option(name))
      return Duration{std::strtoll(microseconds->c_str(), nullptr, 10)};
  }
  return 120ms;
}

// A list's newest segment may be a whole one old, and a copy may begin with what has waited for this encoder.
SenderClock::Opening opening_of(const Demuxer& demuxer) {
  const Instant now = monotonic_now();
  const Duration segment = demuxer.longest_segment();
  const Duration waited =
      demuxer.is_copy() ? now - std::max(demuxer.called_at().value_or(now), demuxer.backlog_since()) : 0s;
  return {.latency = demuxer.latency(),
          .settles_at = now + segment + kBacklogArrives,
          .doubt = segment + std::min(waited, kLongestBacklog),
          .begins_live = demuxer.is_page()};
}

}  // namespace

Playback::Playback(std::shared_ptr<Demuxer> demuxer, DeviceThread* device_thread, const InputPlace& place,
                   WantedTracks wanted, Outlet& output, Tell tell)
    : demuxer_(std::move(demuxer)),
      device_thread_(device_thread),
      place_(place),
      wanted_(wanted),
      output_(output),
      latency_(latency_of(place)),
      tell_(std::move(tell)),
      display_(place.device == "x11grab" ? std::make_shared<DisplayWatch>(place) : nullptr),
      is_web_camera_(demuxer_->is_web_camera()),
      line_(wanted.pictures &&
                    (place.kind == InputKind::kNetwork || place.is_pipe || demuxer_->is_live_playlist())
                ? SenderStamps::draw_line()
                : 0),
      may_be_late_(place.kind == InputKind::kNetwork || demuxer_->is_live_playlist()),
      timeline_(place.kind, kind_of_recording(*demuxer_, place), demuxer_->is_page()) {
  if (device_thread_ == nullptr) {
    demuxer_->on_waiting([this] {
      notice_own_pause();
      if (timeline_.dry_for(monotonic_now()) > kDisconnectedSilence / 2) demuxer_->stop_waiting_for_sound();
      notice_silence(demuxer_->waited());
      tell_of_lost_part();
    });
  }
  output_.sender_clock().open(opening_of(*demuxer_));
  if (demuxer_->is_copy()) timeline_.expect_backlog(monotonic_now());
  if (place.is_file && demuxer_->connection() != nullptr) file_.emplace(*demuxer_->connection());
  if (!wanted.pictures || place.kind != InputKind::kRecording) return;
  if (demuxer_->is_animation()) {
    output_.hold_still();
  } else if (has_a_place(*demuxer_, place)) {
    output_.step().begin(monotonic_now());
    if (const AVStream* pictures = preferred_stream(*demuxer_, place_, AVMEDIA_TYPE_VIDEO))
      print_taker_.emplace(demuxer_->context(), *pictures, output_.prints());
  }
}

// A device's demuxer has no such callback, and may be in use by a call that hung.
Playback::~Playback() {
  if (device_thread_ == nullptr) demuxer_->on_waiting({});
}

tl::expected<void, std::string> Playback::run(const std::stop_token& stop) {
  auto ended = read_to_end(stop);
  if (demuxer_->has_had_goodbye()) output_.sender_clock().note_goodbye();
  tell_of_lost_part();
  play_out(stop);
  if (!ended) return ended;
  if (wanted_.pictures && !has_shown_a_picture()) {
    return tl::unexpected<std::string>("it had no picture that could be decoded");
  }
  if (place_.kind != InputKind::kRecording || place_.is_pipe) return ended;
  const bool is_ts_file = file_ && demuxer_->is_transport_stream();
  auto whole = end_.check_is_whole(demuxer_->context(), is_ts_file ? avio_size(demuxer_->connection()) : 0);
  if (whole && is_ts_file && demuxer_->is_within_a_frame())
    return tl::unexpected<std::string>("it is cut short in the middle of a frame");
  return whole;
}

tl::expected<void, std::string> Playback::read_to_end(const std::stop_token& stop) {
  bool may_be_one_image = place_.device.empty() && place_.kind == InputKind::kRecording && !place_.is_pipe &&
                          demuxer_->is_run_of_images() && !demuxer_->is_playlist();
  std::vector<Owned<AVPacket>> undelivered;
  while (true) {
    auto packet = read(stop);
    if (!packet) return tl::unexpected(packet.error());
    if (*packet == nullptr) return {};
    if (output_.has_outlasted_a_pause()) return tl::unexpected<std::string>("the presenter is back");
    notice_own_pause();
    if (wanted_.pictures && place_.kind == InputKind::kNetwork && !demuxer_->was_held())
      output_.hear(demuxer_->heard_until().value_or(monotonic_now() - latency_));
    if (wanted_.pictures) output_.set_paused(demuxer_->is_paused());
    notice_loss();
    // Only sound can tell that a sender is back while its screen stands still.
    const bool is_back = std::exchange(is_silent_, false) && has_sound_ && pictures_.track;
    const int joints_before = joints();
    new_senders_ = demuxer_->new_senders();
    if (file_) file_->on_packet(**packet);
    undelivered.push_back(std::move(*packet));
    may_be_one_image = may_be_one_image && undelivered.size() < kMaxPartsOfImage;
    if (may_be_one_image && pictures_.track) continue;
    for (Owned<AVPacket>& next : std::exchange(undelivered, {})) {
      if (auto delivered = deliver(stop, std::move(next)); !delivered) return delivered;
    }
    if (is_back && joints() == joints_before) pictures_.track->show_again();
    notice_damage();
  }
}

tl::expected<Owned<AVPacket>, std::string> Playback::read(const std::stop_token& stop) {
  while (file_ &&
         file_->should_wait(monotonic_now(),
                            is_supplied(AVMEDIA_TYPE_VIDEO) && is_supplied(AVMEDIA_TYPE_AUDIO)) &&
         sleep_until(stop, monotonic_now() + kFilePollPeriod)) {
  }
  if (device_thread_ == nullptr) return demuxer_->read(patience(), timeline_.in_hand(monotonic_now()));
  return device_thread_->call(
      stop,
      [device = demuxer_, display = display_]() -> tl::expected<Owned<AVPacket>, std::string> {
        if (display) {
          if (const auto checked = display->check(*device); !checked) return tl::unexpected(checked.error());
        }
        return device->read(kLiveSilence);
      },
      [this, pause = longest_pause_of(*demuxer_)](Duration waited) { notice_silence(waited - pause); });
}

bool Playback::is_supplied(AVMediaType type) {
  const bool is_video = type == AVMEDIA_TYPE_VIDEO;
  Route& route = is_video ? pictures_ : sound_;
  if (!(is_video ? wanted_.pictures : wanted_.sound)) return true;
  if (!route.track) return preferred_stream(*demuxer_, place_, type) == nullptr;
  return route.track->has_queued() && timeline_.in_hand(monotonic_now(), route.newest_stamp) > kEnoughInHand;
}

void Playback::play_out(const std::stop_token& stop) {
  output_.step().on_read(timeline_.length(end_.of_pictures(demuxer_->context())));
  if (pictures_.track) pictures_.track->finish(stop);
  if (sound_.track) sound_.track->finish(stop);
  if (place_.kind != InputKind::kRecording || !has_shown_a_picture() || was_an_image()) return;
  if (const auto end = end_.of_pictures(demuxer_->context())) {
    sleep_until(stop, monotonic_now() + timeline_.in_hand(monotonic_now(), end));
  }
}

bool Playback::has_shown_a_picture() const {
  return pictures_.track && pictures_.track->has_shown_a_picture();
}

bool Playback::was_an_image() const {
  if (!has_shown_a_picture() || sound_.track) return false;
  return demuxer_->is_animation() ||
         pictures_.track->packets() <= (demuxer_->is_run_of_images() ? kMaxPartsOfImage : 1);
}

void Playback::notice_own_pause() {
  const Instant now = monotonic_now();
  if (std::exchange(awake_at_, now) < now - kShortestOwnPause && place_.kind == InputKind::kNetwork)
    timeline_.on_paused(now);
}

void Playback::notice_loss() {
  const Instant now = monotonic_now();
  if (is_silent_) back_at_ = now;
  if (!demuxer_->take_loss()) return;
  if (pictures_.track && output_.is_held_back(now)) pictures_since_loss_ = 0;
  if (!has_shown_a_picture()) return;
  output_.note_damage();
  if (now < back_at_ + kInterleave && !before_long_loss_) before_long_loss_ = newest_picture_;
}

// A decoder fills what was lost with what it had, which is from before the lecture's start.
bool Playback::may_show_the_past(const AVPacket& picture) {
  if (!pictures_since_loss_) return false;
  const bool is_key = (picture.flags & (AV_PKT_FLAG_KEY | AV_PKT_FLAG_CORRUPT)) == AV_PKT_FLAG_KEY;
  const bool is_after_it = ++*pictures_since_loss_ > kPicturesInTheDemuxer || demuxer_->has_key_since_loss();
  if (is_key && is_after_it) pictures_since_loss_.reset();
  return pictures_since_loss_.has_value();
}

void Playback::notice_damage() {
  const bool has_failed = pictures_.track && pictures_.track->take_failure();
  if (has_failed) demuxer_->ask_for_key();
  // What comes before the first key is no damage.
  if (has_failed && has_shown_a_picture()) output_.note_damage();
}

void Playback::tell_of_lost_part() {
  if (const std::string cause = demuxer_->take_lost_part(); !cause.empty())
    tell_("cannot fetch one of its parts: " + cause);
}

Duration Playback::patience() {
  if (demuxer_->is_live_playlist()) return kLongestStill;
  // A still screen with no sound sends nothing at all. A UDP port for MPEG-TS is open to the next sender as
  // it is.
  const bool can_wait =
      demuxer_->tells_of_leaving() || (place_.takes_any_sender && demuxer_->is_transport_stream());
  if (!has_sound_ && can_wait) return kLongestStill;
  return place_.kind == InputKind::kRecording ? kRecordingSilence + timeline_.in_hand(monotonic_now())
                                              : kLiveSilence;
}

void Playback::notice_silence(Duration waited) {
  const bool never_pauses = has_sound_ || place_.kind == InputKind::kDevice;
  if (!wanted_.pictures || (!never_pauses && demuxer_->tells_of_leaving())) return;
  if (waited < (never_pauses ? kDisconnectedSilence : kLiveSilence)) return;
  if (timeline_.in_hand(monotonic_now()) > 0s) return;
  // A segment or a download is waited for, however well all goes.
  if (place_.kind == InputKind::kRecording && timeline_.dry_for(monotonic_now()) < kDisconnectedSilence)
    return;
  is_silent_ = true;
  // A page's call has one sender, whatever its stamps do.
  if (!demuxer_->is_page()) joints_at_silence_ = joints();
  if (pictures_.track) pictures_.track->note_silence();
  output_.disconnect();
}

// A live input's streams are known only as their packets come, so tracks start here.
tl::expected<void, std::string> Playback::deliver(const std::stop_token& stop, Owned<AVPacket> packet) {
  const AVStream& stream = *demuxer_->context().streams[packet->stream_index];
  const AVMediaType type = stream.codecpar->codec_type;
  const bool is_video = type == AVMEDIA_TYPE_VIDEO;
  has_sound_ = has_sound_ || type == AVMEDIA_TYPE_AUDIO;
  end_.on_packet(*packet, demuxer_->context());
  if (is_video ? !wanted_.pictures : type != AVMEDIA_TYPE_AUDIO || !wanted_.sound) return {};

  Route& route = is_video ? pictures_ : sound_;
  std::unique_ptr<Track::Decoder> decoder;
  if (route.choice.turns_to(*packet, *demuxer_, place_)) {
    // New tables may come between two keys, so a decoder that still fits is kept.
    const Bytes header(stream.codecpar->extradata,
                       stream.codecpar->extradata + stream.codecpar->extradata_size);
    const bool has_new_header = std::exchange(route.header, header) != header && demuxer_->is_playlist();
    if (!route.track || route.codec != stream.codecpar->codec_id || has_new_header) {
      route.codec = stream.codecpar->codec_id;
      auto opened = Track::open_decoder(stream, demuxer_->may_be_live());
      if (!opened) return tl::unexpected(opened.error());
      decoder = std::move(*opened);
    }
    if (!route.track) {
      route.track.emplace(type, place_.kind, timeline_, output_, line_);
    }
  }
  if (!route.choice.is(stream, *demuxer_)) return {};
  // A decoder would make grey pictures of it, and no complaint.
  if (av_packet_get_side_data(packet.get(), AV_PKT_DATA_ENCRYPTION_INFO, nullptr) != nullptr) {
    return tl::unexpected<std::string>("it is encrypted");
  }
  if (!pictures_.track && wanted_.pictures && sound_.track->packets() > kMaxSoundBeforeVideo &&
      place_.kind == InputKind::kNetwork) {
    return tl::unexpected<std::string>("it has sound but no video");
  }
  place_in_time(*packet, route);
  if (is_video && !decoder && may_show_the_past(*packet)) return {};
  const std::optional<int> before = is_video ? std::exchange(joints_at_silence_, {}) : std::nullopt;
  const bool is_new_sender = before && *before != joints();
  route.track->push(stop, std::move(packet), std::move(decoder), is_new_sender);
  return {};
}

void Playback::place_in_time(AVPacket& packet, Route& route) {
  const AVStream& stream = *demuxer_->context().streams[packet.stream_index];
  const bool is_video = &route == &pictures_;
  if (place_.kind == InputKind::kDevice) {
    if (is_video) return;  // it is shown as it is read
    // A microphone's timestamps tell when its samples were handed over, which may be in bunches.
    packet.pts = packet.dts = av_rescale_q(samples_, {1, stream.codecpar->sample_rate}, stream.time_base);
    samples_ += av_get_audio_frame_duration2(stream.codecpar, packet.size);
  }
  const Instant now = monotonic_now();
  if (is_web_camera_) {
    packet.pts = packet.dts = now.time_since_epoch().count();
  }
  const auto passed = place_.kind == InputKind::kNetwork ? std::optional(now - read_at_) : std::nullopt;
  const bool has_lost_stamp = is_video && packet.pts == AV_NOPTS_VALUE && demuxer_->is("rtsp");
  const int joints_before = splicer_.joints();
  if (!splicer_.restamp(packet, demuxer_->context(), passed)) return;
  date(now, Duration{packet.dts}, is_video, splicer_.joints() != joints_before);
  if (passed > kShortestStall && !output_.is_on_air()) timeline_.on_unseen_stall(now);
  read_at_ = now;
  const Duration period = is_video ? slow_frame_period(Duration{packet.dts}) : Duration{};
  route.newest_stamp = Duration{packet.dts};
  if (is_video) {
    const bool has_waited = has_waited_out_a_still(Duration{packet.dts}, period);
    timeline_.on_read(Duration{packet.dts}, Duration{packet.pts}, now,
                      (demuxer_->was_held() && period == 0s) || has_waited || has_lost_stamp);
    end_.on_picture(packet);
    if (line_ != 0) note_picture(now, packet);
    if (print_taker_) print_taker_->on_picture(packet);
  } else {
    timeline_.on_sound_read(Duration{packet.dts}, now, demuxer_->was_held());
  }
  if (wanted_.pictures) output_.step().on_read(timeline_.length());
}

void Playback::date(Instant now, Duration stamp, bool is_video, bool is_joint) {
  may_be_late_ = may_be_late_ || (place_.is_pipe && timeline_.is_live());
  if (!may_be_late_) return;
  output_.sender_clock().on_read(now, stamp, splicer_.offset(is_video), is_joint);
  // A page's sound overtakes its pictures, so it repeats a still one itself.
  if (!is_video && !demuxer_->is_page() && pictures_.track && !pictures_since_loss_ &&
      stamp - kInterleave > pictures_.newest_stamp)
    pictures_.track->confirm_still(stamp - kInterleave);
}

void Playback::note_picture(Instant now, const AVPacket& packet) {
  if ((packet.flags & AV_PKT_FLAG_KEY) != 0 || now > back_at_ + SenderStamps::kLongestHold)
    before_long_loss_.reset();
  newest_picture_ = Duration{packet.pts};
  output_.stamps().note(now, {line_, print_of(packet), newest_picture_}, before_long_loss_);
  if (now < kept_up_at_ + kKeepUpPeriod) return;
  kept_up_at_ = now;
  if (const auto origin = output_.stamps().leaders_origin(now, line_)) timeline_.keep_up(*origin, now);
}

// The time between the pictures of a live sender that has always had few, or else zero. Each of those is held
// for a moment, and one that is late tells of all the rest.
Duration Playback::slow_frame_period(Duration picture) {
  const auto before = static_cast<std::int64_t>(pictures_.track->packets());
  if (before == 0) first_picture_ = picture;
  if (place_.kind != InputKind::kNetwork || before < 2) return {};
  const Duration mean = (picture - first_picture_) / before;
  const bool is_even = std::chrono::abs(picture - pictures_.newest_stamp - mean) < mean / 4;
  return is_even && mean > kStillTime && mean <= kLongestFramePeriod ? mean : Duration{};
}

// A sender or a demuxer may keep its last pictures until the screen moves again. To delay the input until
// those are in time would cost as much sound.
bool Playback::has_waited_out_a_still(Duration picture, Duration period) {
  if (place_.kind != InputKind::kNetwork) return false;
  const Duration sound = sound_.newest_stamp;
  if (sound - std::exchange(sound_at_last_picture_, sound) > period + kShortestStill) still_until_ = sound;
  return picture < still_until_;
}

}  // namespace holdfast::inline media
