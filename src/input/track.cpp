#include "input/track.h"

#include <utility>

#include "av1/wait.h"
#include "net/clock.h"

namespace holdfast {
namespace {

// Room for a file whose tracks are interleaved seconds apart. The reader waits when it is used up.
constexpr std::size_t kMaxQueuedPackets = 512;
constexpr std::size_t kMaxQueuedBytes = std::size_t{64} << 20;
// A live picture that waited this long for the decoder is dropped, with all up to the next key frame.
constexpr Duration kMaxBacklog = 1500ms;
constexpr Duration kMaxStepBack = 500ms;
constexpr Duration kUnknownDuration = Duration{1s} / kCapturesPerSecond;
constexpr int kDecoderThreads = 4;
constexpr std::int64_t kMaxDecodedPixels = std::int64_t{8192} * 8192;
// Real timestamps are far smaller, and sums of these cannot overflow.
constexpr std::int64_t kMaxStamp = std::int64_t{1} << 56;

}  // namespace

Owned<AVCodecContext> Track::open_decoder(const AVStream& stream, InputKind kind) {
  const AVCodec* codec = avcodec_find_decoder(stream.codecpar->codec_id);
  Owned<AVCodecContext> decoder(avcodec_alloc_context3(codec));
  if (codec == nullptr || avcodec_parameters_to_context(decoder.get(), stream.codecpar) < 0) return nullptr;
  decoder->pkt_timebase = {1, AV_TIME_BASE};
  decoder->max_pixels = kMaxDecodedPixels;
  decoder->thread_count = kDecoderThreads;
  if (kind != InputKind::kRecording) decoder->thread_type = FF_THREAD_SLICE;  // frame threads add delay
  return avcodec_open2(decoder.get(), codec, nullptr) < 0 ? nullptr : std::move(decoder);
}

Track::Track(const AVStream& stream, Owned<AVCodecContext> decoder, InputKind kind, Timeline& timeline,
             Av1Source& output)
    : stream_index_(stream.index),
      is_video_(stream.codecpar->codec_type == AVMEDIA_TYPE_VIDEO),
      time_base_(stream.time_base),
      kind_(kind),
      timeline_(timeline),
      output_(output),
      decoder_(std::move(decoder)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

// Gives every packet timestamps, in microseconds, that do not start again where two recordings were joined.
void Track::restamp(AVPacket& packet) {
  av_packet_rescale_ts(&packet, time_base_, {1, AV_TIME_BASE});
  const auto usable = [](std::int64_t stamp) { return stamp > -kMaxStamp && stamp < kMaxStamp; };
  if (!usable(packet.dts)) packet.dts = usable(packet.pts) ? packet.pts : next_stamp_ - splice_;
  if (!usable(packet.pts)) packet.pts = packet.dts;
  if (packet.duration <= 0 || !usable(packet.duration)) packet.duration = kUnknownDuration.count();
  if (packets_ > 0 && packet.dts + splice_ < last_stamp_ - kMaxStepBack.count()) {
    splice_ = next_stamp_ - packet.dts;
  }
  packet.dts += splice_;
  packet.pts += splice_;
  last_stamp_ = packet.dts;
  next_stamp_ = packet.dts + packet.duration;
}

void Track::push(const std::stop_token& stop, Owned<AVPacket> packet) {
  const Instant now = monotonic_now();
  // MPEG-TS stamps only the first frame of each bunch of sound. The decoder finds how long the others are.
  const bool follows_on = !is_video_ && packets_ > 0 && packet->pts == AV_NOPTS_VALUE;
  if (!follows_on) {
    restamp(*packet);
    timeline_.on_read(Duration{packet->dts}, now);
  }
  ++packets_;
  enqueue(stop, {std::move(packet), now});
}

bool Track::has_room() const {
  if (kind_ == InputKind::kDevice) return queue_.empty();
  return queue_.size() < kMaxQueuedPackets && queued_bytes_ < kMaxQueuedBytes;
}

void Track::enqueue(const std::stop_token& stop, Queued queued) {
  std::unique_lock lock(mutex_);
  if (!changed_.wait(lock, stop, [this] { return has_room(); })) return;
  if (queued.packet) queued_bytes_ += static_cast<std::size_t>(queued.packet->size);
  queue_.push_back(std::move(queued));
  changed_.notify_all();
}

void Track::finish(const std::stop_token& stop) {
  enqueue(stop, {nullptr, monotonic_now()});
  const std::stop_callback pass_stop(
      stop, [source = thread_.get_stop_source()]() mutable { source.request_stop(); });
  thread_.join();
}

void Track::run(const std::stop_token& stop) {
  const Owned<AVFrame> frame(av_frame_alloc());
  bool skipping = false;
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    if (!changed_.wait(lock, stop, [this] { return !queue_.empty(); })) return;
    const auto [packet, read] = std::move(queue_.front());
    queue_.pop_front();
    if (packet) queued_bytes_ -= static_cast<std::size_t>(packet->size);
    changed_.notify_all();
    lock.unlock();

    if (packet && kind_ == InputKind::kNetwork) {
      skipping = monotonic_now() - read > kMaxBacklog || (skipping && (packet->flags & AV_PKT_FLAG_KEY) == 0);
      if (skipping) continue;
    }
    avcodec_send_packet(decoder_.get(), packet.get());  // a damaged packet costs only its own frame
    while (avcodec_receive_frame(decoder_.get(), frame.get()) == 0) pass_on(stop, *frame, read);
    if (!packet) return;
  }
}

void Track::pass_on(const std::stop_token& stop, const AVFrame& frame, Instant read) {
  if (frame.best_effort_timestamp != AV_NOPTS_VALUE) frame_stamp_ = Duration{frame.best_effort_timestamp};
  Instant at = timeline_.due(frame_stamp_, read, monotonic_now());
  if (is_video_) {
    frame_stamp_ += kUnknownDuration;
    SharedPicture picture = converter_.convert(frame);
    if (picture && sleep_until(stop, at)) output_.show(std::move(picture), at);
  } else if (frame.sample_rate > 0) {
    const Duration length = Duration{1s} * frame.nb_samples / frame.sample_rate;
    frame_stamp_ += length;
    if (kind_ == InputKind::kDevice) at -= length;  // it was read once its last sample was there
    for (AudioPacket& packet : packer_.pack(frame, at)) {
      if (sleep_until(stop, packet.at)) output_.play(std::move(packet));
    }
  }
}

}  // namespace holdfast
