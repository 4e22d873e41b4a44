#include "media/synthetic/synthetic_source.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "core/base/invariant.h"

namespace holdfast::inline media {
namespace {

// A real encoder does not know a change's cost before it has encoded it.
constexpr double kGuessError = 0.25;

enum Stream : std::uint8_t { kChanges, kGuesses, kPayloads };

Bytes random_bytes(Random random, std::size_t size) {
  constexpr std::size_t kWord = sizeof(std::uint64_t);
  Bytes bytes(size + kWord);
  for (std::size_t at = 0; at < size; at += kWord) {
    const std::uint64_t word = random.next();
    std::memcpy(&bytes[at], &word, kWord);
  }
  bytes.resize(size);
  return bytes;
}

// As a quantizer that follows a buffer would. The frames of a moving picture all get about the same share of
// their price, and keep part of the window for a new page, which may take nearly all of it.
double wanted_bytes(double price, double change, const FrameRoom& room) {
  constexpr double kKeptForAPage = 0.4;
  constexpr double kFullQualityFrom = 0.6;
  const double window = room.window;
  const double most = room.bytes - std::min(1.0 * room.refill, room.bytes / 2.0);
  if (change > kKeptForAPage * window) return std::min(price, most);
  const double fill = room.bytes / window;
  const double share = std::clamp((fill - kKeptForAPage) / (kFullQualityFrom - kKeptForAPage), 0.0, 1.0);
  return std::min(share * price, std::max(room.bytes - kKeptForAPage * window, 0.0));
}

}  // namespace

SyntheticSource::SyntheticSource(ScreenModel model, std::uint64_t seed, Instant start, Duration shown_for)
    : costs_(std::move(model), Random(seed).fork(kChanges).next()),
      guesses_(Random(seed).fork(kGuesses)),
      // Two runs of one seed differ in their bytes, so that a frame of the wrong run fails its checksum.
      payloads_(
          Random(seed).fork(kPayloads).fork(static_cast<std::uint64_t>(start.time_since_epoch().count()))),
      first_tick_(start - shown_for),
      ticks_(static_cast<std::uint32_t>(
          std::chrono::ceil<std::chrono::seconds>(shown_for * costs_.model().fps).count())),
      audio_ticks_(shown_for / kAudioPacketTime) {
  invariant(costs_.model().fps > 0, "a screen has a frame rate");
}

SourceFormat SyntheticSource::format() const {
  return {
      .codec = CodecId::kSynthetic, .fps = costs_.model().fps, .least_mbps = least_mbps_of(costs_.model())};
}

Instant SyntheticSource::next_capture_time() const {
  return first_tick_ + (Duration{1s} * ticks_ / costs_.model().fps);
}

std::optional<Capture> SyntheticSource::take_capture(Instant now) {
  const Instant at = next_capture_time();
  if (now < at) return std::nullopt;
  const FrameId tick{++ticks_};
  taken_ = FrameId{raw(taken_) + 1};
  const double error = kGuessError * ((2 * guesses_.fork(ticks_).unit()) - 1);
  return Capture{.id = taken_,
                 .at = at,
                 .change_bytes = static_cast<std::uint32_t>(costs_.change(tick) * (1 + error)),
                 .chain_bytes = costs_.chain_bytes(tick),
                 .modelled_change = static_cast<std::uint32_t>(std::lround(costs_.change(tick)))};
}

std::uint32_t SyntheticSource::price(const EncodeRequest& request) const {
  if (is_key(request.kind)) return costs_.model().key_bytes;
  const std::uint32_t capture = capture_of(request.id);
  const std::uint32_t distance = capture - std::min(capture_of(request.reference), capture - 1);
  return costs_.predicted_bytes(FrameId{ticks_}, FrameId{ticks_ - distance});
}

bool SyntheticSource::is_encoding() const {
  return std::ranges::any_of(jobs_, [](const Job& job) { return job.kind != FrameKind::kJoinKey; });
}

void SyntheticSource::start(const Job& job) {
  jobs_.insert(std::ranges::upper_bound(jobs_, job.done, {}, &Job::done), job);
}

void SyntheticSource::encode(Instant now, const EncodeRequest& request) {
  invariant(!is_encoding(), "one frame is encoded at a time");
  invariant(request.id == taken_, "the capture encoded is the one taken last");
  const std::uint32_t bytes = price(request);
  Duration time = is_key(request.kind) ? kModelledKeyTime : modelled_encode_time(bytes);
  if (std::exchange(is_resuming_, false)) time += kModelledResumeTime;
  Job job{now + time, request.id, bytes, request.kind, bytes};
  if (request.room && !is_key(request.kind)) {
    const double wanted = wanted_bytes(bytes, costs_.change(FrameId{ticks_}), *request.room);
    job.bytes = std::max(static_cast<std::uint32_t>(wanted), costs_.least_bytes(bytes));
    job.is_put_off = job.bytes > request.room->bytes && request.room->bytes < request.room->window;
  }
  start(job);
  if (!job.is_put_off) slots_.apply(request);
}

void SyntheticSource::encode_join_key(Instant now, FrameId spine) {
  invariant(std::ranges::count(jobs_, FrameKind::kJoinKey, &Job::kind) == 0,
            "one join key is encoded at a time");
  invariant(spine != FrameId{} && spine == newest_spine_, "a join key is of the newest finished spine frame");
  start({now + kModelledKeyTime, spine, kJoinKeyFactor * costs_.model().key_bytes, FrameKind::kJoinKey});
}

void SyntheticSource::encode_merge_key(Instant now, FrameId id) {
  invariant(std::ranges::count(jobs_, FrameKind::kJoinKey, &Job::kind) == 0,
            "one key is encoded aside at a time");
  invariant(id == taken_, "the capture encoded is the one taken last");
  start({now + kModelledKeyTime, id, costs_.model().key_bytes, FrameKind::kJoinKey});
}

std::optional<Encoded> SyntheticSource::take_encoded(Instant now) {
  if (jobs_.empty() || now < jobs_.front().done) return std::nullopt;
  const Job job = jobs_.front();
  jobs_.erase(jobs_.begin());
  const bool is_join_key = job.kind == FrameKind::kJoinKey;
  if (job.is_put_off) return Encoded{.id = job.id, .is_put_off = true};
  if (!is_join_key && job.kind != FrameKind::kInner) newest_spine_ = job.id;
  const Random random = payloads_.fork(raw(job.id)).fork(is_join_key ? 1 : 0);
  return Encoded{.id = job.id,
                 .is_join_key = is_join_key,
                 .payload = random_bytes(random, job.bytes),
                 .modelled_price = job.price};
}

// A packet is there once its last sample has been captured.
Instant SyntheticSource::next_audio_time() const {
  return costs_.model().has_sound ? first_tick_ + (kAudioPacketTime * (audio_ticks_ + 1)) : kNever;
}

std::optional<AudioPacket> SyntheticSource::take_audio(Instant now) {
  const Instant end = next_audio_time();
  if (now < end) return std::nullopt;
  const Random random = payloads_.fork(0).fork(static_cast<std::uint64_t>(++audio_ticks_));
  return AudioPacket{end - kAudioPacketTime, random_bytes(random, kModelledAudioBytes)};
}

void SyntheticSource::follow(Instant now, const FollowedFrame& frame) {
  invariant(frame.kind != FrameKind::kInner, "only keys and spine frames are followed");
  has_followed_key_ = has_followed_key_ || is_key(frame.kind);
  follow_failed_ = !has_followed_key_;
  decoded_at_ = std::max(now, decoded_at_.value_or(now)) + modelled_decode_time(frame.payload.size());
}

Following SyntheticSource::following(Instant now) {
  if (decoded_at_ && now < *decoded_at_) return Following::kBusy;
  decoded_at_.reset();
  return follow_failed_ ? Following::kFailed : Following::kIdle;
}

void SyntheticSource::renumber(FrameId id) {
  invariant(taken_ != FrameId{} && capture_of(id) > 0, "a capture has been taken, and gets a number");
  taken_ = id;
  slots_.renumber();
}

bool SyntheticSource::resume(Instant now, FrameId reference, std::uint8_t slot) {
  invariant(!is_encoding(), "no frame is being encoded at a takeover");
  if (!has_followed_key_ || following(now) != Following::kIdle) return false;
  slots_.keep_only(reference, slot);
  newest_spine_ = reference;
  is_resuming_ = true;
  return true;
}

Instant SyntheticSource::deadline() const {
  // Nobody takes a capture during an encode, so one that falls then is no reason to wake.
  return std::min({jobs_.empty() ? kNever : jobs_.front().done, decoded_at_.value_or(kNever),
                   next_audio_time(), is_encoding() ? kNever : next_capture_time()});
}

}  // namespace holdfast::inline media
