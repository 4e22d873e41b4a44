#include "av1/av1_source.h"

#include <utility>

#include "av1/wait.h"
#include "base/invariant.h"

namespace holdfast {
namespace {

// One second. Past it the oldest is dropped.
constexpr std::size_t kMaxUntakenAudio = 50;

}  // namespace

Av1Source::Av1Source(double max_mbps, std::function<void()> wake)
    : wake_(std::move(wake)), frames_(max_mbps), capturer_(wake_) {}

void Av1Source::show(SharedPicture picture, Instant at) {
  state_ = SourceState::kLive;
  capturer_.show(std::move(picture), at);
}

void Av1Source::play(AudioPacket packet) {
  if (state_ == SourceState::kEnded) return;
  {
    const std::scoped_lock lock(mutex_);
    if (audio_.size() == kMaxUntakenAudio) audio_.pop_front();
    audio_.push_back(std::move(packet));
  }
  wake_();
}

void Av1Source::disconnect() {
  SourceState live = SourceState::kLive;
  if (state_.compare_exchange_strong(live, SourceState::kDisconnected)) wake_();
}

void Av1Source::end() {
  capturer_.stop();
  state_ = SourceState::kEnded;
  wake_();
}

void Av1Source::wait_until_streaming(const std::stop_token& stop, Instant latest) {
  std::unique_lock lock(mutex_);
  streaming_.wait_until(lock, stop, to_steady(latest), [this] { return is_streaming_; });
}

std::optional<Capture> Av1Source::take_capture(Instant /*now*/) {
  std::optional<Capturer::Taken> taken = capturer_.take();
  if (!taken || state_ == SourceState::kEnded) return std::nullopt;
  taken_ = std::move(*taken);
  taken_.capture.id = FrameId{raw(taken_.capture.id) + id_offset_};
  taken_.capture.needs_key = taken_.picture->size() != keyed_size_;
  return taken_.capture;
}

void Av1Source::encode_versions(Instant now, std::span<const EncodeRequest> requests) {
  invariant(requests.size() == 1, "no more versions are asked for than the format allows");
  const EncodeRequest& request = requests[0];
  invariant(taken_.picture && request.id == taken_.capture.id, "the capture encoded is the one taken last");
  if (is_key(request.kind)) keyed_size_ = taken_.picture->size();
  if (frame_job_.joinable()) frame_job_.join();  // it has finished; this only reaps it
  frame_job_ = std::jthread([this, now, request, picture = taken_.picture] {
    CodedFrame frame = frames_.encode(now, picture, request);
    finish({{.id = request.id, .payload = std::move(frame.payload), .version = request.version},
            std::move(frame.decoded)});
  });
}

void Av1Source::encode_join_key(Instant /*now*/, FrameId spine) {
  invariant(spine_ && spine == spine_id_, "a join key is of the newest finished spine frame");
  if (join_key_job_.joinable()) join_key_job_.join();
  join_key_job_ = std::jthread([this, spine, picture = spine_] {
    finish({{.id = spine, .is_join_key = true, .payload = join_keys_.encode(*picture)}});
  });
}

void Av1Source::renumber(FrameId id) {
  id_offset_ += raw(id) - raw(taken_.capture.id);
  taken_.capture.id = id;
}

void Av1Source::finish(Finished finished) {
  {
    const std::scoped_lock lock(mutex_);
    finished_.push_back(std::move(finished));
    if (!std::exchange(is_streaming_, true)) streaming_.notify_all();
  }
  wake_();
}

std::optional<Encoded> Av1Source::take_encoded(Instant /*now*/) {
  const std::scoped_lock lock(mutex_);
  if (finished_.empty()) return std::nullopt;
  Finished finished = std::move(finished_.front());
  finished_.pop_front();
  if (finished.spine) {
    spine_id_ = finished.encoded.id;
    spine_ = std::move(finished.spine);
  }
  return std::move(finished.encoded);
}

std::optional<AudioPacket> Av1Source::take_audio() {
  const std::scoped_lock lock(mutex_);
  if (audio_.empty()) return std::nullopt;
  AudioPacket packet = std::move(audio_.front());
  audio_.pop_front();
  return packet;
}

}  // namespace holdfast
