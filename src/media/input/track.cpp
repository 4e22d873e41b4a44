#include "media/input/track.h"

#include <algorithm>
#include <random>
#include <utility>

#include "media/av1/codec_threads.h"
#include "media/input/fresh_start.h"
#include "transport/net/clock.h"
#include "transport/net/wait.h"

namespace holdfast::inline media {
namespace {

// The reader waits when a queue is full. Sound has no limit in packets, since a still screen's next pictures
// may lie minutes ahead in a file, and the demuxer and the decoder give up a picture only for those.
constexpr std::size_t kMaxQueuedPictures = 2048;
constexpr std::size_t kMaxQueuedBytes = std::size_t{128} << 20;
constexpr std::size_t kPacketOverheadBytes = 512;
// A live picture that waited this long for the decoder is dropped, with all up to the next key frame,
// if that has come. A sender may have none in sight.
constexpr Duration kMaxBacklog = 1500ms;
// A tenth more, since timestamps are rounded.
constexpr Duration kSameCapture = kCapturePeriod * 11 / 10;
// However far behind the decoder is, the picture still moves this often.
constexpr Duration kMaxHurry = 100ms;
// Long enough for a new encoder's first key, and no use if the pictures begin long after the sound.
constexpr Duration kMaxStartWait = 5s;
constexpr unsigned kMostDecoderThreads = 4;
// A new leader's frame of an older picture would come too late to be shown.
constexpr Duration kOldestUseful = 400ms;
// A decoder that has not caught up by then is only slow.
constexpr Duration kLongestCatchUp = 2s;

// Each standby of a host has its own, so that they do not all stop and start decoding together.
double draw_least_spare() {
  std::random_device entropy;
  return std::uniform_real_distribution(0.1, 0.25)(entropy);
}

}  // namespace

tl::expected<std::unique_ptr<Track::Decoder>, std::string> Track::open_decoder(const AVStream& stream,
                                                                               bool may_be_live) {
  if (std::int64_t{stream.codecpar->width} * stream.codecpar->height > kMaxDecodedPixels) {
    return tl::unexpected<std::string>("its picture has more pixels than 8192x8192");
  }
  const auto refusal =
      tl::unexpected(std::string("cannot decode ") + avcodec_get_name(stream.codecpar->codec_id));
  const AVCodec* codec = avcodec_find_decoder(stream.codecpar->codec_id);
  Owned<AVCodecContext> decoder(avcodec_alloc_context3(codec));
  if (codec == nullptr || avcodec_parameters_to_context(decoder.get(), stream.codecpar) < 0) return refusal;
  decoder->pkt_timebase = {1, AV_TIME_BASE};
  decoder->max_pixels = kMaxDecodedPixels;
  const auto threads = static_cast<int>(std::min<unsigned>(codec_threads(), kMostDecoderThreads));
  decoder->thread_count = codec->id == AV_CODEC_ID_AV1 ? 1 : threads;  // dav1d's workers can deadlock
  // Frame threads hold pictures back until more come.
  if (may_be_live) {
    decoder->thread_type = FF_THREAD_SLICE;
    if (codec->id == AV_CODEC_ID_AV1) decoder->flags |= AV_CODEC_FLAG_LOW_DELAY;
  }
  if (avcodec_open2(decoder.get(), codec, nullptr) < 0) return refusal;
  return std::make_unique<Decoder>(Decoder{std::move(decoder), PictureCorrector(stream)});
}

Track::Track(AVMediaType type, InputKind kind, Timeline& timeline, Outlet& output, std::uint16_t line)
    : is_video_(type == AVMEDIA_TYPE_VIDEO),
      kind_(kind),
      timeline_(timeline),
      output_(output),
      line_(line),
      arrears_(draw_least_spare()),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

std::size_t Track::Queued::bytes() const {
  return kPacketOverheadBytes + (packet ? static_cast<std::size_t>(packet->size) : 0);
}

void Track::push(const std::stop_token& stop, Owned<AVPacket> packet, std::unique_ptr<Decoder> decoder,
                 bool is_new_sender) {
  ++packets_;
  if (decoder) codec_ = decoder->codec->codec_id;
  const bool is_fresh = is_video_ &&
                        (packet->flags & (AV_PKT_FLAG_KEY | AV_PKT_FLAG_CORRUPT)) == AV_PKT_FLAG_KEY &&
                        is_fresh_start(codec_, {packet->data, static_cast<std::size_t>(packet->size)});
  enqueue(stop, {std::move(packet), monotonic_now(), std::move(decoder), is_new_sender, is_fresh});
}

void Track::note_silence() {
  const std::scoped_lock lock(mutex_);
  silent_at_ = monotonic_now();
}

void Track::show_again() {
  const std::scoped_lock lock(mutex_);
  silent_at_ = kLongAgo;
  has_news_ = true;
  changed_.notify_all();
  if (shown_ && !is_behind_) output_.show(shown_, monotonic_now(), shown_made_, shown_by_sender_);
}

void Track::confirm_still(Duration stamp) {
  const Instant now = monotonic_now();
  const std::optional<Made> made = output_.sender_clock().made(now, stamp, now);
  const std::scoped_lock lock(mutex_);
  if (made && shown_ && is_idle_ && queue_.empty()) output_.confirm_picture(made->earliest);
}

bool Track::has_queued() {
  const std::scoped_lock lock(mutex_);
  return !queue_.empty();
}

bool Track::has_queued_key() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(queue_, [](const Queued& queued) {
    return queued.packet && (queued.packet->flags & AV_PKT_FLAG_KEY) != 0;
  });
}

bool Track::has_room() const {
  if (is_video_ && kind_ == InputKind::kDevice) return queue_.empty();
  return queued_bytes_ < kMaxQueuedBytes && (!is_video_ || queue_.size() < kMaxQueuedPictures);
}

void Track::enqueue(const std::stop_token& stop, Queued queued) {
  std::unique_lock lock(mutex_);
  if (!has_room()) timeline_.on_blocked();
  if (!changed_.wait(lock, stop, [this] { return has_room(); })) return;
  queued_bytes_ += queued.bytes();
  if (queued.is_fresh_start) arrears_.on_fresh_start(queued.read);
  queue_.push_back(std::move(queued));
  has_news_ = true;
  changed_.notify_all();
}

void Track::finish(const std::stop_token& stop) {
  enqueue(stop, {nullptr, monotonic_now()});
  const std::stop_callback pass_stop(
      stop, [source = thread_.get_stop_source()]() mutable { source.request_stop(); });
  thread_.join();
}

// Returns once a packet must be decoded, or it may rest no longer.
void Track::rest(const std::stop_token& stop, std::unique_lock<std::mutex>& lock) {
  const auto begins_anew = [](const Queued& each) { return each.decoder || each.is_new_sender; };
  // It begins with a picture in hand, which is the right one for as long as no other comes.
  while (kind_ == InputKind::kNetwork && has_shown_ && (held_ || is_behind_) && !stop.stop_requested() &&
         std::ranges::none_of(queue_, begins_anew)) {
    const std::optional<std::stop_token> leave = output_.take_leave();
    if (!leave) break;
    is_resting_ = is_behind_ = true;
    has_news_ = false;
    const Instant now = monotonic_now();
    // No run begins with the picture that a lost source left.
    if (!queue_.empty() && !queue_.back().packet) return drop_first(std::ssize(queue_) - 1);
    arrears_.on_spare_cores(output_.spare_cores());
    const Instant needed_from = output_.shown_until();
    if (arrears_.must_decode_first(now, drop_needless(needed_from), needed_from)) return;

    lock.unlock();
    {
      const std::stop_callback on_end(*leave, [this] {
        const std::scoped_lock callers(mutex_);
        has_news_ = true;
        changed_.notify_all();
      });
      std::unique_lock own(mutex_);
      changed_.wait(own, stop, [this] { return has_news_; });
    }
    lock.lock();
  }
  if (std::exchange(is_resting_, false)) rested_until_ = monotonic_now();
  if (is_behind_ && std::ranges::none_of(queue_, begins_anew))
    drop_needless(std::max(output_.shown_until(), monotonic_now() - kOldestUseful));
}

// Gives the packets that are left.
std::vector<Arrears::Packet> Track::drop_needless(Instant needed_from) {
  std::vector<Arrears::Packet> packets;
  for (const Queued& each : queue_) {
    if (!each.packet) break;
    const bool is_stamped = each.packet->pts != AV_NOPTS_VALUE;
    packets.push_back(
        {is_stamped ? timeline_.picture_due(Duration{each.packet->pts}, each.read, each.read) : each.read,
         each.bytes(), each.is_fresh_start});
  }
  const auto count = static_cast<std::ptrdiff_t>(Arrears::needless(packets, needed_from));
  if (count > 0) drop_first(count);
  packets.erase(packets.begin(), packets.begin() + count);
  return packets;
}

void Track::drop_first(std::ptrdiff_t count) {
  for (; count > 0; --count, queue_.pop_front()) queued_bytes_ -= queue_.front().bytes();
  drop_held_pictures();
  changed_.notify_all();
}

std::optional<Track::Queued> Track::take_packet(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  rest(stop, lock);
  if (queue_.empty()) {
    lock.unlock();
    if (!timeline_.is_long_past(held_stamp_, monotonic_now())) show_held_picture(stop);
    lock.lock();
  }
  is_idle_ = true;
  if (!changed_.wait(lock, stop, [this] { return !queue_.empty(); }) || stop.stop_requested())
    return std::nullopt;
  is_idle_ = false;
  queued_bytes_ -= queue_.front().bytes();
  Queued queued = std::move(queue_.front());
  if (queued.is_new_sender) shown_ = nullptr;
  queue_.pop_front();
  changed_.notify_all();
  return queued;
}

void Track::run(const std::stop_token& stop) {
  bool skipping = false;
  while (std::optional<Queued> queued = take_packet(stop)) {
    auto& [packet, read, decoder, is_new_sender, is_fresh] = *queued;
    if (is_new_sender && decoder_) drop_held_pictures();
    if (decoder) {
      if (decoder_) decode(stop, nullptr, read);
      show_held_picture(stop);
      decoder_ = std::move(decoder);
    }
    if (packet) {
      skipping = is_too_late(*packet, read) || (skipping && (packet->flags & AV_PKT_FLAG_KEY) == 0);
      if (skipping) continue;
    }
    if (decoder_) decode(stop, packet.get(), read);
    if (!packet) return show_held_picture(stop);
  }
}

bool Track::is_too_late(const AVPacket& packet, Instant read) {
  const Instant now = monotonic_now();
  const bool is_stamped = packet.dts != AV_NOPTS_VALUE;
  if (kind_ != InputKind::kRecording) {
    const Instant awaited = is_stamped ? timeline_.awaited_since(Duration{packet.dts}) : read;
    return is_video_ && kind_ == InputKind::kNetwork && !is_resting_ &&
           now - std::max({read, awaited, rested_until_}) > kMaxBacklog && has_queued_key();
  }
  timeline_.keep_step(output_.step().leaders_start(now));
  if (!is_stamped || !timeline_.is_long_past(Duration{packet.dts}, now)) return false;
  drop_held_pictures();
  return true;
}

void Track::drop_held_pictures() {
  shown_stamp_.reset();
  held_.reset();
  avcodec_flush_buffers(decoder_->codec.get());
}

void Track::decode(const std::stop_token& stop, const AVPacket* packet, Instant read) {
  const AVCodecContext& codec = *decoder_->codec;
  const Instant began = monotonic_now();
  if (avcodec_send_packet(decoder_->codec.get(), packet) < 0) has_failed_ = true;
  if (is_video_ && packet != nullptr) {
    const std::scoped_lock lock(mutex_);
    arrears_.on_decoded(codec.width * codec.height, packet->size, monotonic_now() - began);
  }
  while (true) {
    Owned<AVFrame> frame(av_frame_alloc());
    const int result = avcodec_receive_frame(decoder_->codec.get(), frame.get());
    if (result == 0 ? frame->decode_error_flags != 0 : result != AVERROR(EAGAIN) && result != AVERROR_EOF)
      has_failed_ = true;
    if (result != 0) return;
    if (decoder_->corrector.is_bottom_field(*frame)) continue;
    if (frame->best_effort_timestamp != AV_NOPTS_VALUE) frame_stamp_ = Duration{frame->best_effort_timestamp};
    if (kind_ == InputKind::kRecording && !timeline_.has_started()) cue(stop, *frame);
    if (is_video_) {
      hold_picture(stop, std::move(frame), timeline_.picture_due(frame_stamp_, read, monotonic_now()));
      held_stamp_ = std::exchange(frame_stamp_, frame_stamp_ + kCapturePeriod);
      held_read_ = read;
    } else if (frame->sample_rate > 0) {
      play(stop, *frame, read);
    }
  }
}

// A new encoder sends nothing for a while, so a recording stands on its first picture until then.
void Track::cue(const std::stop_token& stop, const AVFrame& first) {
  if (is_video_) {
    held_.reset(av_frame_clone(&first));
    held_stamp_ = frame_stamp_;
    held_at_ = held_read_ = monotonic_now();
    show_held_picture(stop);
  }
  output_.wait_until_streaming(stop, monotonic_now() + kMaxStartWait);
  timeline_.keep_step(output_.step().leaders_start(monotonic_now()));
  timeline_.start(monotonic_now());
  shown_stamp_.reset();
}

// Converting pictures that no capture would take could slow the whole input down, and break up its sound.
void Track::hold_picture(const std::stop_token& stop, Owned<AVFrame> frame, Instant at) {
  const Instant now = monotonic_now();
  const bool is_useless =
      at <= output_.shown_until() || (at <= now - kOldestUseful && now < rested_until_ + kLongestCatchUp);
  const bool outdated = is_resting_ || at <= shown_at_ + kSameCapture ||
                        (is_behind_ ? is_useless : at <= now && now < shown_really_ + kMaxHurry);
  std::optional<Instant> start;
  if (kind_ == InputKind::kRecording) start = timeline_.started_at();
  if (!outdated) show_held_picture(stop, at);
  held_ = std::move(frame);
  held_at_ = at;
  held_start_ = start;
  // A device's picture is due already, and waiting for the next would only delay it.
  if (kind_ == InputKind::kDevice) show_held_picture(stop);
}

// While a slide waits, a live input's delay may fall, and a recording may pause or move to the leader's
// place.
bool Track::wait_for_held_picture(const std::stop_token& stop) {
  while (kind_ != InputKind::kDevice && held_at_ > monotonic_now() + kMaxHurry) {
    if (!sleep_until(stop, monotonic_now() + kMaxHurry)) return false;
    if (kind_ == InputKind::kRecording) {
      follow_recording();
    } else {
      held_at_ = std::min(held_at_, timeline_.due(held_stamp_, monotonic_now()));
    }
  }
  return sleep_until(stop, held_at_);
}

// The place is told between slides too, as long as the slide that is shown is the right one for it.
void Track::follow_recording() {
  const Instant now = monotonic_now();
  RecordingStep& step = output_.step();
  timeline_.keep_step(step.leaders_start(now));
  held_at_ = timeline_.due(held_stamp_, now);
  held_start_ = timeline_.started_at();
  if (!shown_stamp_ || held_at_ - (held_stamp_ - *shown_stamp_) > now) return;
  const bool was_off = step.is_off();
  step.on_picture(now, now - *held_start_);
  if (was_off) show_again();
}

void Track::show_held_picture(const std::stop_token& stop, Instant next_at) {
  const Owned<AVFrame> frame = std::move(held_);
  SharedPicture picture = frame && decoder_->corrector.correct(*frame) ? converter_.convert(*frame) : nullptr;
  const Instant planned_at = held_at_;
  if (!picture || !wait_for_held_picture(stop)) return;
  if (next_at != kNever) next_at += held_at_ - planned_at;
  const std::scoped_lock lock(mutex_);
  const Instant now = monotonic_now();
  if (held_start_) output_.step().on_picture(now, std::min(now, next_at) - *held_start_);
  shown_ = picture;
  shown_made_ = output_.sender_clock().made(now, held_stamp_, held_read_);
  shown_by_sender_ = output_.stamps().find(line_, held_stamp_);
  pass_on(picture, now, next_at);
  shown_at_ = held_at_;
  shown_stamp_ = held_stamp_;
  shown_really_ = now;
  has_shown_ = true;
}

void Track::pass_on(const SharedPicture& picture, Instant now, Instant next_at) {
  if (!is_behind_) return output_.show(picture, held_at_, shown_made_, shown_by_sender_);
  is_behind_ = next_at <= now && now < rested_until_ + kLongestCatchUp;
  if (held_read_ < silent_at_) return;
  const bool is_past = is_behind_ || held_at_ < now - kCapturePeriod;
  if (is_past) output_.show_past({picture, held_at_, shown_made_, shown_by_sender_});
  if (!is_behind_) output_.show(picture, is_past ? now : held_at_, shown_made_, shown_by_sender_);
}

// A recording's pause may be taken back meanwhile, and all the sound that was slept through would be dropped.
void Track::wait_for_sound(const std::stop_token& stop) {
  while (kind_ == InputKind::kRecording &&
         timeline_.due(frame_stamp_, monotonic_now()) > monotonic_now() + (2 * kMaxHurry) &&
         sleep_until(stop, monotonic_now() + kMaxHurry)) {
  }
}

void Track::play(const std::stop_token& stop, const AVFrame& frame, Instant read) {
  const Duration length = Duration{1s} * frame.nb_samples / frame.sample_rate;
  wait_for_sound(stop);
  Instant at = timeline_.sound_due(frame_stamp_, length, read, monotonic_now());
  const Duration stamp = std::exchange(frame_stamp_, frame_stamp_ + length);
  // It was read once its last sample was there. But sound that is much older when it is passed on is not
  // sent.
  if (kind_ == InputKind::kDevice) at -= std::min(length, kAudioPacketTime);
  packer_.spare_effort(output_.is_standing_by());
  for (AudioPacket& packet : packer_.pack(frame, at)) {
    if (!sleep_until(stop, packet.at)) return;
    const Duration into = std::max(packet.at - at, 0us);
    std::optional<Made> made = output_.sender_clock().made(monotonic_now(), stamp + into, read);
    if (made) made->earliest = std::min(made->earliest, std::exchange(unpacked_made_, kNever));
    packet.stamp = {.line = line_, .time = stamp + (packet.at - at)};
    output_.play(std::move(packet), made);
  }
  if (const auto rest = output_.sender_clock().made(monotonic_now(), frame_stamp_ - kAudioPacketTime, read))
    unpacked_made_ = std::min(unpacked_made_, rest->earliest);
}

}  // namespace holdfast::inline media
