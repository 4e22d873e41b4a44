// What a viewer measures of one connection.
#pragma once

#include <algorithm>
#include <array>

#include "core/wire/viewer_messages.h"

namespace holdfast::inline core {

// How long the relay takes to answer hellos.
class AnswerClock {
 public:
  explicit AnswerClock(Duration usual) : quickest_(usual) {}

  void on_hello(Instant now, std::uint64_t number, bool is_timed) {
    newest_ = {number, now};
    if (is_timed && timed_.sent_at == kNever) timed_ = newest_;
  }

  void on_answer(Instant now, std::uint64_t to_hello) {
    if (!is_newest(to_hello) && (timed_.sent_at == kNever || to_hello < timed_.number)) return;
    took_ = now - (is_newest(to_hello) ? newest_ : timed_).sent_at;
    quickest_ = std::min(quickest_, took_);
    stop();
  }

  void stop() { timed_ = {}; }
  // An answer that waited while the viewer slept says nothing of the link.
  void on_woken(Instant slept_from) {
    if (newest_.sent_at > slept_from) return;
    took_ = std::min(took_, quickest_ + kSlow);
    stop();
  }

  [[nodiscard]] bool has_asked() const { return newest_.number != 0; }
  [[nodiscard]] bool is_newest(std::uint64_t hello) const { return hello == newest_.number; }
  [[nodiscard]] Instant asked_at() const { return newest_.sent_at; }
  [[nodiscard]] Duration took() const { return took_; }
  [[nodiscard]] bool was_slow() const { return took_ > quickest_ + kSlow; }
  // Its answers take long, or one is overdue, so frames would be no quicker this way.
  [[nodiscard]] bool is_sluggish(Instant now) const {
    return was_slow() || timed_.sent_at < now - quickest_ - kSlow;
  }

 private:
  // Beyond the quickest, and more than most jitter.
  static constexpr Duration kSlow = 75ms;

  struct Hello {
    std::uint64_t number = 0;
    Instant sent_at = kNever;
  };

  Hello newest_{.sent_at = kLongAgo};
  Hello timed_;  // behind a long queue, the newest is never the one that is answered
  Duration took_{};
  Duration quickest_;
};

// The packets that were lost, and whether the large ones get through.
class Losses {
 public:
  void on_hole(std::uint64_t packets) {
    total_ += packets;
    since_passage_ += packets;
    if (packets > 0) ++holes_since_passage_;
  }

  // Of a piece of full size or a spine frame.
  void on_passage(Instant now) {
    passed_at_ = now;
    since_passage_ = holes_since_passage_ = 0;
  }

  [[nodiscard]] std::uint64_t total() const { return total_; }
  [[nodiscard]] bool are_of_large_packets(Instant heard_at) const {
    return since_passage_ >= 32 && holes_since_passage_ >= 3 && heard_at - passed_at_ > 1s;
  }

 private:
  Instant passed_at_ = kLongAgo;
  std::uint64_t total_ = 0;
  std::uint64_t since_passage_ = 0;
  std::uint32_t holes_since_passage_ = 0;
};

// The frames of which it last brought a first piece.
class BegunFrames {
 public:
  // False if it was begun before.
  bool add(const wire::FrameTag& tag) {
    if (std::ranges::find(tags_, tag) != tags_.end()) return false;
    tags_[count_++ % tags_.size()] = tag;
    return true;
  }

  [[nodiscard]] bool has(FrameId id) const {
    return std::ranges::find(tags_, id, &wire::FrameTag::id) != tags_.end();
  }
  [[nodiscard]] std::size_t count() const { return count_; }

 private:
  std::array<wire::FrameTag, 8> tags_{};
  std::size_t count_ = 0;
};

}  // namespace holdfast::inline core
