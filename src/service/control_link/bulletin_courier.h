#pragma once

#include "core/fleet/lecture_port.h"
#include "service/control_link/control_link.h"

namespace holdfast::inline service {

// A relay that has started while control is out of reach may have an old disk. It fetches any newer bulletin
// that the other relays have, which control's signature vouches for.
class BulletinCourier {
 public:
  BulletinCourier(HostId id, ServerPort& fleet, ControlLink& control)
      : id_(id), fleet_(fleet, LectureId{}), control_(control) {}

  // It is from a relay that has started, and may be holding its viewers until it is answered.
  static bool is_first_question(ByteView message);

  // Call it a few times a second.
  void keep_house(Instant now);
  void on_message(Instant now, const Address& from, ByteView message);
  // It has just started, and may yet get one.
  [[nodiscard]] bool is_behind() const { return is_behind_; }

 private:
  struct Question;
  struct Piece;

  void ask(const Address& relay);
  void answer(const Address& asker, const Question& question);
  void take(Instant now, const Address& from, const Piece& piece);

  HostId id_;
  LecturePort fleet_;
  ControlLink& control_;
  bool has_heard_control_ = false;
  std::size_t asked_ = 0;
  Instant ask_at_ = kLongAgo;
  bool is_behind_ = true;
  Instant turn_at_ = kNever;
  Duration silence_{};  // of the others, while it ran
  // Of the one that is being fetched:
  Address source_;
  std::uint64_t revision_ = 0;
  std::string text_;
  Instant progress_at_ = kLongAgo;
};

}  // namespace holdfast::inline service
