#pragma once

#include <functional>
#include <mutex>
#include <optional>

#include "core/base/age_mark.h"
#include "core/base/sender_stamp.h"
#include "media/av1/picture.h"

namespace holdfast::inline media {

// When a lecture begins and ends, for a presenter's page or for any other sender. Any thread may call it.
using ShownHours = std::function<std::pair<Instant, Instant>(bool is_page)>;

// Holds back what one sender made before the lecture's start, however late it comes, or after its end. It
// stands after the decoder, so the start waits for no key. Thread-safe.
class StartGate {
 public:
  // A sender whose stamps have lost time, as in a sleep, looks late for good. A room is doubted with no
  // limit, since its call comes only just before the start, and the last class is what it would bring.
  static constexpr Duration kLongestDoubt = 10s;

  struct Still {
    SharedPicture picture;
    SenderStamp stamp;
  };

  // With none, all passes.
  explicit StartGate(ShownHours shown_hours) : shown_hours_(std::move(shown_hours)) {}

  [[nodiscard]] const ShownHours& shown_hours() const { return shown_hours_; }
  // Before each sender's first picture or sound.
  void note_sender(bool is_page, bool is_room = false);
  // `at` is when it would be played.
  bool passes_sound(Instant at, const std::optional<Made>& made);
  bool passes_picture(Instant at, const std::optional<Made>& made, Still still);
  // It holds a picture back, or the start is yet to come.
  bool is_holding(Instant now);
  // The last picture was still on the sender's screen at that time. Gives it, if it was held back until now.
  std::optional<Still> confirm(Instant at);

 private:
  [[nodiscard]] bool passes(Instant at, const std::optional<Made>& made) const;

  const ShownHours shown_hours_;
  std::mutex mutex_;
  bool is_page_ = false;
  bool is_room_ = false;
  std::optional<Still> held_;
};

}  // namespace holdfast::inline media
