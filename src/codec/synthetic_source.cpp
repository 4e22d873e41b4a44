#include "codec/synthetic_source.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/invariant.h"

namespace holdfast {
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

}  // namespace

SyntheticSource::SyntheticSource(ScreenModel model, std::uint64_t seed, Instant start)
    : costs_(std::move(model), Random(seed).fork(kChanges).next()),
      guesses_(Random(seed).fork(kGuesses)),
      // Two runs of one seed differ in their bytes, so that a frame of the wrong run fails its checksum.
      payloads_(
          Random(seed).fork(kPayloads).fork(static_cast<std::uint64_t>(start.time_since_epoch().count()))),
      start_(start) {
  invariant(costs_.model().fps > 0, "a screen has a frame rate");
}

SourceFormat SyntheticSource::format() const {
  return {.codec = CodecId::kSynthetic, .fps = costs_.model().fps};
}

Instant SyntheticSource::next_capture_time() const {
  return start_ + (Duration{1s} * captures_ / costs_.model().fps);
}

std::optional<Capture> SyntheticSource::take_capture(Instant now) {
  const Instant at = next_capture_time();
  if (now < at) return std::nullopt;
  ++captures_;
  taken_ = FrameId{raw(taken_) + 1};
  const double error = kGuessError * ((2 * guesses_.fork(capture_of(taken_)).unit()) - 1);
  return Capture{.id = taken_,
                 .at = at,
                 .change_bytes = static_cast<std::uint32_t>(costs_.change(taken_) * (1 + error)),
                 .chain_bytes = costs_.chain_bytes(taken_)};
}

void SyntheticSource::encode(Instant now, const EncodeRequest& request) {
  invariant(!frame_.running(), "one frame is encoded at a time");
  invariant(request.id == taken_, "the capture encoded is the one taken last");
  slots_.apply(request);
  const std::uint32_t bytes = request.kind == FrameKind::kSharedKey
                                  ? costs_.model().key_bytes
                                  : costs_.predicted_bytes(request.id, request.reference);
  frame_ = {.done = now + (is_key(request.kind) ? kModelledKeyTime : modelled_encode_time(bytes)),
            .id = request.id,
            .bytes = bytes,
            .is_spine = request.kind != FrameKind::kInner};
}

void SyntheticSource::encode_join_key(Instant now, FrameId spine) {
  invariant(!join_key_.running(), "one join key is encoded at a time");
  invariant(spine != FrameId{} && spine == newest_spine_, "a join key is of the newest finished spine frame");
  join_key_ = {
      .done = now + kModelledKeyTime, .id = spine, .bytes = kJoinKeyFactor * costs_.model().key_bytes};
}

std::optional<Encoded> SyntheticSource::take_encoded(Instant now) {
  const bool is_join_key = join_key_.done < frame_.done;
  Job& first = is_join_key ? join_key_ : frame_;
  if (!first.running() || now < first.done) return std::nullopt;
  const Job job = std::exchange(first, {});
  if (job.is_spine) newest_spine_ = job.id;
  const Random random = payloads_.fork(raw(job.id)).fork(is_join_key ? 1 : 0);
  return Encoded{.id = job.id, .is_join_key = is_join_key, .payload = random_bytes(random, job.bytes)};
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
  invariant(captures_ > 0 && capture_of(id) > 0, "a capture has been taken, and gets a number");
  taken_ = id;
  slots_.renumber();
}

bool SyntheticSource::resume(Instant now, FrameId reference, std::uint8_t slot) {
  invariant(!frame_.running(), "no frame is being encoded at a takeover");
  if (!has_followed_key_ || following(now) != Following::kIdle) return false;
  slots_.keep_only(reference, slot);
  newest_spine_ = reference;
  return true;
}

Instant SyntheticSource::deadline() const {
  // Nobody takes a capture during an encode, so one that falls then is no reason to wake.
  return std::min(
      {join_key_.done, decoded_at_.value_or(kNever), frame_.running() ? frame_.done : next_capture_time()});
}

}  // namespace holdfast
