#include "media/av1/av1_source.h"

#include <thread>
#include <utility>

#include "core/base/invariant.h"
#include "media/av1/fit_picture.h"
#include "media/av1/merge_key.h"
#include "transport/net/clock.h"
#include "transport/net/wait.h"

namespace holdfast::inline media {
namespace {

// One second. Past it the oldest is dropped.
constexpr std::size_t kMaxUntakenAudio = 50;
// Past these an encode has hung. A key of small text takes most of a second on a busy host. A takeover's
// first frame gets as long as a key, since it may be the one that was too much for the other encoder. And no
// frame has hung before twice the time of the last, so two slow encoders do not hand it to and fro for ever.
constexpr Duration kMaxFrameTime = 1s;
constexpr Duration kMaxKeyTime = 3s;
// It leaves a thread a third of another's share. With less, it would seem to hang whenever the host is full.
constexpr int kNicenessOfLargeWork = 5;
// With a smaller share idle, a standby may have much to decode before it could take over.
constexpr double kLeastSpareCores = 0.25;

Encoded to_encoded(FrameId id, bool is_join_key, std::optional<Bytes> payload) {
  if (!payload) return {.id = id, .is_join_key = is_join_key, .is_wrong = true};
  if (payload->empty()) return {.id = id, .is_put_off = true};
  return {.id = id, .is_join_key = is_join_key, .payload = *std::move(payload)};
}

}  // namespace

Av1Source::Av1Source(double max_mbps, std::function<void()> wake, Duration playout)
    : wake_(std::move(wake)),
      step_(monotonic_now()),
      frames_(max_mbps, playout),
      capturer_(wake_),
      follower_(wake_) {}

void Av1Source::show(SharedPicture picture, Instant at, std::optional<Made> made, const SenderStamp& stamp) {
  if (step_.is_off() || prints_.is_other()) return disconnect();
  for (SourceState before = state_; before != SourceState::kEnded;) {
    if (state_.compare_exchange_weak(before, SourceState::kLive)) break;
  }
  capturer_.show(std::move(picture), at, made, stamp);
}

void Av1Source::play(AudioPacket packet, std::optional<Made> made) {
  if (state_ == SourceState::kEnded || prints_.is_other()) return;
  if (made) mark_sound(packet.opus, packet.at, *made);
  {
    const std::scoped_lock lock(mutex_);
    if (audio_.size() == kMaxUntakenAudio) audio_.pop_front();
    audio_.push_back(std::move(packet));
  }
  wake_();
}

void Av1Source::disconnect() {
  capturer_.disconnect();
  SourceState live = SourceState::kLive;
  if (state_.compare_exchange_strong(live, SourceState::kDisconnected)) wake_();
}

void Av1Source::end() {
  capturer_.stop();
  end_for_now();
}

void Av1Source::end_for_now() {
  if (state_.exchange(SourceState::kEnded) != SourceState::kEnded) wake_();
}

void Av1Source::take_back_end() {
  SourceState ended = SourceState::kEnded;
  if (state_.compare_exchange_strong(ended, SourceState::kDisconnected)) wake_();
}

void Av1Source::share_cores() {
  join_key_thread_.be_nicer(kNicenessOfLargeWork);
  motion_thread_.be_nicer(kNicenessOfLargeWork);
  spare_cores_.emplace();
}

// The core calls one of these two at each turn.
void Av1Source::rest(Instant shown_until) {
  if (spare_cores_) spare_share_ = spare_cores_->share(monotonic_now());
  rest_.allow(shown_until);
}

void Av1Source::wake() {
  if (spare_cores_) spare_share_ = spare_cores_->share(monotonic_now());
  rest_.end();
}

bool Av1Source::is_short_of_cores() const {
  return spare_share_ < kLeastSpareCores;
}

void Av1Source::hold_still() {
  step_.leave();
  is_still_image_ = true;
}

void Av1Source::wait_until_streaming(const std::stop_token& stop, Instant latest) {
  std::unique_lock lock(mutex_);
  streaming_.wait_until(lock, stop, to_steady(latest), [this] { return is_streaming_; });
}

SourceState Av1Source::state() const {
  const SourceState state = state_;
  return state == SourceState::kLive && monotonic_now() >= hung_at_.load() ? SourceState::kDisconnected
                                                                           : state;
}

Duration Av1Source::played(Instant now) const {
  return state_ == SourceState::kEnded ? RecordingStep::kOver : step_.played(now);
}

void Av1Source::keep_step(Instant said_at, Duration played) {
  step_.on_leader(said_at, played);
  if (step_.is_off()) disconnect();
  if (step_.leaders_start(monotonic_now())) note_streaming();
}

bool Av1Source::is_before(const SenderStamp& own, const SenderStamp& shown) const {
  return stamps_.is_before(monotonic_now(), own, shown);
}

Duration Av1Source::place(Instant now) const {
  if (step_.is_off()) return played(now);
  const std::scoped_lock lock(mutex_);
  return is_streaming_ && step_.played(now) != Duration{} ? played(now) : Duration{};
}

void Av1Source::catch_up(Instant said_at, Duration place) {
  if (step_.is_behind(said_at, place)) keep_step(said_at, place);
}

RecordingMark Av1Source::recording() const {
  if (state_ == SourceState::kEnded || prints_.is_other()) return {};
  return prints_.mark(step_.played(monotonic_now()));
}

bool Av1Source::refuse_if_other_than(const RecordingMark& leaders) {
  prints_.on_leader(leaders);
  if (prints_.is_other()) disconnect();
  return prints_.is_other();
}

Instant Av1Source::deadline() const {
  const Instant hung_at = hung_at_;
  return hung_at > monotonic_now() ? hung_at : kNever;
}

std::optional<Capture> Av1Source::take_capture(Instant until) {
  std::optional<Capturer::Taken> taken = capturer_.take(until);
  if (!taken || state_ == SourceState::kEnded) return std::nullopt;
  taken_ = std::move(*taken);
  const PictureSize size = taken_.picture->size();
  if (!has_reference_ && coded_size_.exchange(size) != size)
    frame_thread_.post([this] { frames_.prepare(coded_size_); });
  taken_.capture.id = FrameId{raw(taken_.capture.id) + id_offset_};
  taken_.capture.needs_key = !has_reference_ || size != coded_size_.load();
  taken_.capture.can_wait = has_reference_;
  taken_.capture.wants_spine = until >= next_part_at_.load();
  return taken_.capture;
}

void Av1Source::encode(Instant now, const EncodeRequest& request) {
  slots_before_ = slots_;
  slots_.apply(request);
  last_room_ = request.room;
  invariant(taken_.picture && request.id == taken_.capture.id, "the capture encoded is the one taken last");
  const bool key = is_key(request.kind);
  invariant(key || has_reference_, "the first picture gets a key");
  if (key) coded_size_ = taken_.picture->size();
  has_reference_ = true;
  const Duration usual = key || std::exchange(is_resuming_, false) ? kMaxKeyTime : kMaxFrameTime;
  const Instant hung_at = hung_at_ = now + std::max(usual, 2 * last_encode_time_.load());
  const Instant live_since = capturer_.live_since();
  const bool is_first = request.kind != FrameKind::kInner && taken_.capture.at >= live_since &&
                        std::exchange(page_live_since_, live_since) != live_since;
  frame_thread_.post([this, now, hung_at, request, is_first, taken = taken_, size = coded_size_.load()] {
    const SharedPicture picture =
        taken.picture->size() == size ? taken.picture : fit_picture(*taken.picture, size);
    if (is_first) frames_.forget_page();
    std::optional<Bytes> payload;
    const auto code = [&] { payload = frames_.encode(now, picture, request, taken.capture.change_bytes); };
    frames_.gearbox().on_picture(now, taken.motion == Motion::kFilm, spare_share_);
    taken.motion != Motion::kLittle && !is_key(request.kind) ? motion_thread_.call(code) : code();
    last_encode_time_ = monotonic_now() - now;
    if (!is_key(request.kind)) frames_.on_time_taken(now, last_encode_time_);
    const bool is_made = payload && !payload->empty();
    if (is_made) std::this_thread::sleep_until(to_steady(frames_.release(monotonic_now())));
    next_part_at_ = frames_.next_part_at();
    const bool is_new_spine = is_made && request.kind != FrameKind::kInner;
    Encoded encoded = to_encoded(request.id, false, std::move(payload));
    encoded.is_hurried = is_made && frames_.was_hurried();
    finish({std::move(encoded), {taken.capture.at, taken.made}, is_new_spine ? frames_.spine() : Spine{}});
    Instant own = hung_at;  // the next encode may have been asked for already
    hung_at_.compare_exchange_strong(own, kNever);
  });
}

void Av1Source::encode_join_key(Instant /*now*/, FrameId spine) {
  invariant(spine != FrameId{} && spine == spine_id_, "a join key is of the newest finished spine frame");
  if (!may_replay_pages_) spine_.page.clear();
  join_key_thread_.post([this, spine, from = spine_, dates = spine_dates_] {
    finish({to_encoded(spine, true, join_keys_.encode(from)), dates});
  });
}

void Av1Source::encode_merge_key(Instant /*now*/, FrameId id) {
  invariant(taken_.picture && id == taken_.capture.id, "the capture encoded is the one taken last");
  join_key_thread_.post([this, id, taken = taken_, room = last_room_] {
    finish({to_encoded(id, true, merge_key(taken.picture, room)), {taken.capture.at, taken.made}});
  });
}

void Av1Source::follow(Instant /*now*/, const FollowedFrame& frame) {
  followed_age_ = age_of_picture(frame.payload);
  follower_.follow(frame);
}

void Av1Source::renumber(FrameId id) {
  id_offset_ += raw(id) - raw(taken_.capture.id);
  taken_.capture.id = id;
  slots_.renumber();
}

bool Av1Source::resume(Instant now, FrameId reference, std::uint8_t slot) {
  const SharedPicture followed = follower_.picture();
  if (!followed || !taken_.picture) return false;
  const PictureSize size = follower_.stream_size();
  coded_size_ = size;
  slots_.keep_only(reference, slot);
  has_reference_ = true;
  is_resuming_ = true;
  spine_id_ = reference;
  spine_ = {.decoded = {slot, followed}, .stream_size = size};
  spine_dates_ = {now, {now - followed_age_.most, now - followed_age_.least}};
  frame_thread_.post([this, slot, followed, size] { frames_.resume(slot, followed, size); });
  return true;
}

void Av1Source::note_streaming() {
  const std::scoped_lock lock(mutex_);
  if (!std::exchange(is_streaming_, true)) streaming_.notify_all();
}

void Av1Source::finish(Finished finished) {
  {
    const std::scoped_lock lock(mutex_);
    finished_.push_back(std::move(finished));
  }
  note_streaming();
  wake_();
}

std::optional<Encoded> Av1Source::take_encoded(Instant now) {
  const std::scoped_lock lock(mutex_);
  if (finished_.empty()) return std::nullopt;
  Finished finished = std::move(finished_.front());
  finished_.pop_front();
  if (finished.encoded.is_put_off) slots_ = slots_before_;
  // The core may have been slow to come for it.
  if (!finished.encoded.is_join_key && !finished.encoded.payload.empty())
    frame_thread_.post([this, now] { frames_.release(now); });
  if (finished.spine.decoded.picture) {
    spine_id_ = finished.encoded.id;
    spine_ = std::move(finished.spine);
    spine_dates_ = finished.dates;
  }
  mark_picture(finished.encoded.payload, finished.dates.captured, finished.dates.made);
  return std::move(finished.encoded);
}

std::optional<AudioPacket> Av1Source::take_audio(Instant /*now*/) {
  const std::scoped_lock lock(mutex_);
  if (audio_.empty()) return std::nullopt;
  AudioPacket packet = std::move(audio_.front());
  audio_.pop_front();
  return packet;
}

}  // namespace holdfast::inline media
