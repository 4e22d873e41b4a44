#include "media/input/playback.h"

#include <cstdlib>
#include <utility>

#include "transport/net/clock.h"

namespace holdfast::inline media {
namespace {

constexpr Duration kDisplayCheckPeriod = 1s;
// In packets, which is about 10 s. A live input does not say beforehand what it will send.
constexpr std::uint64_t kMaxSoundBeforeVideo = 500;
// Sound never pauses, so a sender that has sound and sends nothing has gone. It is hung up on only later.
constexpr Duration kDisconnectedSilence = 1s;
constexpr Duration kLiveSilence = 3s;
constexpr Duration kRecordingSilence = 30s;
constexpr Duration kLongestStill = 24h;

PictureSize size_of_display(const Demuxer& display) {
  const AVCodecParameters& video = *display.context().streams[0]->codecpar;
  return {video.width, video.height};
}

// The same for two copies of a file, or zero if it has no length, or is so short that it may be one image.
std::uint32_t mark_of_recording(const AVFormatContext& input) {
  if (Duration{input.duration} < 1s) return 0;
  const std::int64_t bytes = input.pb == nullptr ? 0 : avio_size(input.pb);
  return static_cast<std::uint32_t>(input.duration ^ bytes) | 1U;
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

}  // namespace

Playback::Playback(Demuxer& demuxer, const InputPlace& place, WantedTracks wanted, Av1Source& output)
    : demuxer_(demuxer),
      place_(place),
      wanted_(wanted),
      output_(output),
      latency_(latency_of(place)),
      timeline_(place.kind,
                /*may_be_live=*/place.is_pipe || (!place.is_file && demuxer.is_transport_stream())) {
  const bool sets_state = wanted.pictures && place.kind == InputKind::kNetwork;
  demuxer_.on_waiting(sets_state ? [this] { notice_silence(); } : std::function<void()>());
  if (wanted.pictures && place.kind == InputKind::kRecording && !place.is_pipe)
    output_.step().set_recording(mark_of_recording(demuxer.context()));
}

tl::expected<void, std::string> Playback::run(const std::stop_token& stop) {
  while (!display_resized(stop)) {
    heard_at_ = monotonic_now();
    auto packet = demuxer_.read(patience());
    if (!packet) return tl::unexpected(packet.error());
    if (*packet == nullptr) {
      if (pictures_.track) pictures_.track->finish(stop);
      if (sound_.track) sound_.track->finish(stop);
      if (wanted_.pictures && !(pictures_.track && pictures_.track->has_shown_a_picture())) {
        return tl::unexpected<std::string>("it had no picture that could be decoded");
      }
      return {};
    }
    if (wanted_.pictures && place_.kind == InputKind::kNetwork && !demuxer_.was_held())
      output_.hear(monotonic_now() - latency_);
    if (std::exchange(is_silent_, false) && pictures_.track) pictures_.track->show_again();
    if (auto delivered = deliver(stop, std::move(*packet)); !delivered) return delivered;
  }
  return tl::unexpected<std::string>("its size changed");
}

// A still screen with no sound sends nothing at all. SRT and a pipe can tell that from a sender who has gone.
Duration Playback::patience() const {
  if (!has_sound_ && (place_.is_pipe || place_.url.starts_with("srt:"))) return kLongestStill;
  return place_.kind == InputKind::kRecording ? kRecordingSilence : kLiveSilence;
}

void Playback::notice_silence() {
  if (!has_sound_ || monotonic_now() - heard_at_ < kDisconnectedSilence) return;
  is_silent_ = true;
  output_.disconnect();
}

// A live input's streams are known only as their packets come, so tracks start here.
tl::expected<void, std::string> Playback::deliver(const std::stop_token& stop, Owned<AVPacket> packet) {
  AVFormatContext& input = demuxer_.context();
  const AVStream& stream = *input.streams[packet->stream_index];
  const AVMediaType type = stream.codecpar->codec_type;
  const bool is_video = type == AVMEDIA_TYPE_VIDEO;
  has_sound_ = has_sound_ || type == AVMEDIA_TYPE_AUDIO;
  if (is_video ? !wanted_.pictures : type != AVMEDIA_TYPE_AUDIO || !wanted_.sound) return {};

  Route& route = is_video ? pictures_ : sound_;
  std::unique_ptr<Track::Decoder> decoder;
  if (route.generation != demuxer_.generation()) {
    const int best = av_find_best_stream(&input, type, -1, -1, nullptr, 0);
    if (best >= 0 && best != stream.index) return {};
    // New tables may come between two keys, so a decoder that still fits is kept.
    if (!route.track || route.codec != stream.codecpar->codec_id) {
      route.codec = stream.codecpar->codec_id;
      auto opened = Track::open_decoder(stream, place_);
      if (!opened) return tl::unexpected(opened.error());
      decoder = std::move(*opened);
    }
    if (!route.track) route.track.emplace(type, place_.kind, timeline_, output_);
    route.generation = demuxer_.generation();
    route.stream_index = stream.index;
  }
  // A decoder would make grey pictures of it, and no complaint.
  if (av_packet_get_side_data(packet.get(), AV_PKT_DATA_ENCRYPTION_INFO, nullptr) != nullptr) {
    return tl::unexpected<std::string>("it is encrypted");
  }
  if (!pictures_.track && wanted_.pictures && sound_.track->packets() > kMaxSoundBeforeVideo &&
      place_.kind == InputKind::kNetwork) {
    return tl::unexpected<std::string>("it has sound but no video");
  }
  if (route.stream_index != stream.index) return {};
  if (splicer_.restamp(*packet, input)) {
    timeline_.on_read(Duration{packet->dts}, monotonic_now(), demuxer_.was_held());
  }
  route.track->push(stop, std::move(packet), std::move(decoder));
  return {};
}

// FFmpeg would go on grabbing the old corner of an X display that grew.
bool Playback::display_resized(const std::stop_token& stop) {
  if (place_.device != "x11grab" || monotonic_now() < next_display_check_) return false;
  next_display_check_ = monotonic_now() + kDisplayCheckPeriod;
  const auto afresh = Demuxer::open(place_, stop);
  return afresh && size_of_display(**afresh) != size_of_display(demuxer_);
}

}  // namespace holdfast::inline media
