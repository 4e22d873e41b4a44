#pragma once

#include "service/agent/duty.h"

namespace holdfast::inline lab {

// Tells one life of a pooled encoder its plans. A real agent would start it again before the scenario says.
class StandInAgent {
 public:
  // `duty` lacks only its bulletin. The encoder listens on `real_address`, where its plan has the switch's.
  StandInAgent(Duty duty, LectureId lecture, const Address& real_address);

  // For the encoder's standard input.
  [[nodiscard]] int listener() const { return listener_.get(); }
  void follow(const Bulletin& bulletin);
  // Whether the encoder says within that time that it runs.
  [[nodiscard]] bool hears_pulse(Duration timeout) const;

 private:
  Duty duty_;
  LectureId lecture_;
  Address real_address_;
  Descriptor listener_;
  DutyLine line_;
};

}  // namespace holdfast::inline lab
