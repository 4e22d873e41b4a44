#pragma once

#include <array>
#include <mutex>
#include <utility>

#include "core/base/presenter_pause.h"
#include "media/av1/av1_source.h"
#include "media/input/sender_clock.h"
#include "media/input/start_gate.h"

namespace holdfast::inline media {

// Which of a hall's two outputs the students get. One stays on the air for as long as it gives anything and
// is no more damaged than the other, so the other's return changes nothing. After a turn, what the class has
// had from one is passed over in the other. Thread-safe.
class OutputSwitch {
 public:
  // Three pictures, or five packets of sound.
  static constexpr Duration kLongestSilence = 100ms;
  // Until a key has surely come.
  static constexpr Duration kDamageLasts = 5s;

  struct Turn {
    bool is_on_air = false;  // what was offered
    SharedPicture picture;   // to be shown now, if any
    std::optional<Made> made;
    SenderStamp stamp;
    bool ends_rest = false;  // of the output that now has the air
  };

  explicit OutputSwitch(const SenderStamps& stamps) : stamps_(stamps) {}

  // `output` is 0 or 1. It has that picture, or with none it has sound.
  Turn offer(Instant now, std::size_t output, const SharedPicture& picture, std::optional<Made> made = {},
             const SenderStamp& stamp = {});
  // False if the other output has a picture.
  bool lose(std::size_t output);
  // Its presenter connected then, or with kNever has gone. Gives the earlier of the two outputs' times.
  Instant note_call(std::size_t output, Instant at);
  void note_damage(Instant now, std::size_t output);
  bool is_on_air(std::size_t output);
  // Whether its pictures can wait: it is not needed, or it is on the air of a standby. If so, no turn brings
  // its last picture back.
  bool may_rest(Instant now, std::size_t output, bool is_standby);

 private:
  // The newest picture, or sound, that went on the air.
  struct Aired {
    std::size_t output = 0;
    SenderStamp stamp;
    Instant at = kLongAgo;
  };

  // For the output that is off the air.
  [[nodiscard]] bool is_needed(Instant now, std::size_t output) const;
  // For the output on the air. False if it is no later than `last`, which it otherwise becomes.
  bool follows(Instant now, const SenderStamp& stamp, Aired& last) const;

  const SenderStamps& stamps_;
  std::mutex mutex_;
  std::size_t on_air_ = 0;
  Instant given_at_ = kLongAgo;
  std::array<Turn, 2> pictures_;
  std::array<bool, 2> has_rested_{};  // since that picture
  Aired last_picture_;
  Aired last_sound_;
  std::array<Instant, 2> called_at_{kNever, kNever};
  std::array<Instant, 2> damaged_until_{kLongAgo, kLongAgo};
};

// What one reader may do to the source. Its methods are those of Av1Source and OutputSwitch.
class Outlet {
 public:
  explicit Outlet(Av1Source& source, ShownHours shown_hours = {}, std::shared_ptr<PresenterPause> pause = {})
      : source_(source),
        gate_(std::make_shared<StartGate>(std::move(shown_hours))),
        pause_(pause ? std::move(pause) : std::make_shared<PresenterPause>()) {}
  // For the reader of the same presenter's backup.
  [[nodiscard]] Outlet for_backup() const;

  void show(const SharedPicture& picture, Instant at, std::optional<Made> made = {},
            const SenderStamp& stamp = {});
  // These two are for the thread that decodes the pictures. If those may wait, since the class has them from
  // another encoder or output, it gives what tells when to ask again.
  std::optional<std::stop_token> take_leave();
  // No earlier picture is needed.
  [[nodiscard]] Instant shown_until() const {
    return std::max(source_.inputs_rest().shown_until(), off_air_at_);
  }
  [[nodiscard]] double spare_cores() const { return source_.spare_cores(); }
  [[nodiscard]] bool is_standing_by() const { return source_.inputs_rest().is_allowed(); }
  void show_past(const Capturer::Past& past);
  void play(AudioPacket packet, std::optional<Made> made = {});
  void confirm_picture(Instant at);
  void set_paused(bool is_paused);
  void disconnect();
  void hear(Instant sent_at);
  void note_call(Instant at);
  void note_sender(bool is_page, bool is_room);
  // A room's call is then of no more use, since what is on its way was made in that pause.
  [[nodiscard]] bool has_outlasted_a_pause() const { return is_room_ && pause_->ends() != ends_at_call_; }
  [[nodiscard]] bool is_held_back(Instant now) const { return gate_->is_holding(now); }
  void note_damage();
  SenderStamps& stamps() { return source_.stamps(); }
  SenderClock& sender_clock() { return *sender_clock_; }
  [[nodiscard]] bool is_on_air() const { return switch_->is_on_air(output_); }
  void note_caller() { source_.set_called(); }
  [[nodiscard]] bool may_await_presenter() const { return source_.may_await_presenter(); }
  void end() { source_.end(); }
  void hold_still() { source_.hold_still(); }
  RecordingStep& step() { return source_.step(); }
  RecordingPrints& prints() { return source_.prints(); }
  void wait_until_streaming(const std::stop_token& stop, Instant latest) {
    source_.wait_until_streaming(stop, latest);
  }

 private:
  // A room does not stand in for a presenter who has paused the lecture.
  [[nodiscard]] bool is_shut_out() const { return (is_room_ && pause_->is_on()) || has_outlasted_a_pause(); }

  Av1Source& source_;
  std::shared_ptr<StartGate> gate_;
  std::shared_ptr<OutputSwitch> switch_ = std::make_shared<OutputSwitch>(source_.stamps());
  std::shared_ptr<SenderClock> sender_clock_ = std::make_shared<SenderClock>();
  std::size_t output_ = 0;
  Instant off_air_at_ = kLongAgo;  // when it last rested in an encoder that led
  std::shared_ptr<PresenterPause> pause_;
  std::uint32_t ends_at_call_ = 0;
  bool is_room_ = false;
};

}  // namespace holdfast::inline media
