#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

#include "core/base/least_rate.h"
#include "core/source/slot_table.h"
#include "core/source/source.h"
#include "media/av1/capturer.h"
#include "media/av1/follower.h"
#include "media/av1/frame_coder.h"
#include "media/av1/job_thread.h"
#include "media/av1/join_key_coder.h"
#include "media/av1/recording_prints.h"
#include "media/av1/recording_step.h"
#include "media/av1/rest.h"
#include "media/av1/sender_stamps.h"
#include "transport/net/spare_cores.h"

namespace holdfast::inline media {

// A real screen as AV1, encoded on threads of its own. Its instants are those of monotonic_now().
class Av1Source : public Source {
 public:
  // `wake` is called on any thread, whenever a take_ call, following() or state() has something new.
  Av1Source(double max_mbps, std::function<void()> wake, Duration playout = kDefaultPlayout);

  // For whatever feeds it, on any thread. A picture makes it live. `made` is for a sender that may be late.
  void show(SharedPicture picture, Instant at, std::optional<Made> made = {}, const SenderStamp& stamp = {});
  void play(AudioPacket packet, std::optional<Made> made = {});
  // As Capturer::confirm().
  void confirm_picture(Instant at) { capturer_.confirm(at); }
  // Until the next picture is shown.
  void stop_capturing() { capturer_.rest(); }
  // As Capturer::show_past().
  void show_past(Capturer::Past past) { capturer_.show_past(std::move(past)); }
  // The last picture goes on being captured, so that viewers stay attached until the input is back.
  void disconnect();
  void end();
  // For an input that may yet turn out to go on. It is then disconnected until its next picture.
  void end_for_now();
  void take_back_end();
  // For an input that comes over a network: its sender could be reached at that time.
  void hear(Instant sent_at) { heard_until_ = sent_at; }
  void set_presented_since(Instant since) { presented_since_ = since; }
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  void set_called() { is_called_ = true; }
  [[nodiscard]] bool may_await_presenter() const { return may_await_presenter_; }
  // A join key that replays a page is half the size, but its bytes hold earlier pictures. Call it first.
  void keep_the_past_out_of_keys() { may_replay_pages_ = false; }
  // Other lectures' encoders have the same cores, so its large work gives way to their small work. Call it
  // first.
  void share_cores();
  // The share of the host's cores that is then idle, and otherwise 1.
  [[nodiscard]] double spare_cores() const { return spare_share_; }
  // No picture will follow the one shown.
  void hold_still();
  // A recording shows no picture while this says that it is off.
  RecordingStep& step() { return step_; }
  RecordingPrints& prints() { return prints_; }
  Rest& inputs_rest() { return rest_; }
  SenderStamps& stamps() { return stamps_; }
  // Blocks until the first frame has been encoded or the leader has told its place, but not past `latest`.
  void wait_until_streaming(const std::stop_token& stop, Instant latest);

  [[nodiscard]] SourceFormat format() const override {
    return {CodecId::kAv1, kCapturesPerSecond, kAv1LeastMbps};
  }
  // An encode that hangs counts as a lost input, so that a standby takes over.
  [[nodiscard]] SourceState state() const override;
  [[nodiscard]] bool is_still_image() const override { return is_still_image_; }
  [[nodiscard]] bool is_paused() const override { return is_paused_; }
  [[nodiscard]] Instant live_since() const override { return capturer_.live_since(); }
  [[nodiscard]] Instant presented_since() const override { return presented_since_; }
  [[nodiscard]] bool is_called() const override { return is_called_; }
  void await_nobody() override { may_await_presenter_ = false; }
  [[nodiscard]] Instant heard_until() const override { return heard_until_; }
  [[nodiscard]] Duration played(Instant now) const override;
  void keep_step(Instant said_at, Duration played) override;
  void note_shown(Instant at, const SenderStamp& stamp, bool is_standby) override {
    stamps_.note_shown(at, stamp, is_standby);
  }
  void rest(Instant shown_until) override;
  void wake() override;
  [[nodiscard]] bool is_short_of_cores() const override;
  [[nodiscard]] bool is_before(const SenderStamp& own, const SenderStamp& shown) const override;
  [[nodiscard]] RecordingMark recording() const override;
  bool refuse_if_other_than(const RecordingMark& leaders) override;
  [[nodiscard]] Duration place(Instant now) const override;
  void catch_up(Instant said_at, Duration place) override;

  std::optional<Capture> take_capture(Instant until) override;
  void encode(Instant now, const EncodeRequest& request) override;
  void encode_join_key(Instant now, FrameId spine) override;
  void encode_merge_key(Instant now, FrameId id) override;
  std::optional<Encoded> take_encoded(Instant now) override;
  std::optional<AudioPacket> take_audio(Instant now) override;
  void follow(Instant /*now*/, const FollowedFrame& frame) override;
  Following following(Instant /*now*/) override { return follower_.state(); }
  void renumber(FrameId id) override;
  bool resume(Instant now, FrameId reference, std::uint8_t slot) override;
  [[nodiscard]] Instant deadline() const override;

 private:
  struct Dates {
    Instant captured;
    Made made;
  };
  struct Finished {
    Encoded encoded;
    Dates dates;
    Spine spine;  // empty unless the frame is on it
  };

  void finish(Finished finished);
  void note_streaming();

  std::function<void()> wake_;
  std::atomic<SourceState> state_ = SourceState::kNotStarted;
  std::atomic<Instant> hung_at_ = kNever;  // if the encode that is under way has not finished by then
  std::atomic<Instant> heard_until_ = kNever;
  std::atomic<Instant> presented_since_ = kLongAgo;
  std::atomic<Instant> next_part_at_ = kNever;
  std::atomic<Duration> last_encode_time_{};
  std::atomic<PictureSize> coded_size_;
  std::atomic<double> spare_share_ = 1;
  std::atomic<bool> may_await_presenter_ = true;
  std::atomic<bool> is_still_image_ = false;
  std::atomic<bool> is_paused_ = false;
  std::atomic<bool> is_called_ = false;

  RecordingStep step_;
  RecordingPrints prints_;
  SenderStamps stamps_;
  Rest rest_;
  mutable std::mutex mutex_;
  std::deque<Finished> finished_;  // a frame and a join key at most
  std::deque<AudioPacket> audio_;
  bool is_streaming_ = false;
  std::condition_variable_any streaming_;

  // The core's thread alone uses these.
  Capturer::Taken taken_;
  std::uint64_t id_offset_ = 0;  // from the capturer's numbers to the stream's, modulo 2^64
  SlotTable slots_;
  SlotTable slots_before_;  // the frame under way
  std::optional<FrameRoom> last_room_;
  bool has_reference_ = false;  // of the coded size
  bool is_resuming_ = false;
  bool may_replay_pages_ = true;
  Instant page_live_since_ = kNever;  // of the input whose frames a join key may replay
  FrameId spine_id_{};
  Spine spine_;
  Dates spine_dates_;
  Age followed_age_;
  std::optional<SpareCores> spare_cores_;

  FrameCoder frames_;
  JoinKeyCoder join_keys_;
  Capturer capturer_;
  Follower follower_;
  JobThread motion_thread_;  // which the next calls
  JobThread frame_thread_;
  JobThread join_key_thread_;
};

}  // namespace holdfast::inline media
