#pragma once

#include <optional>

#include "core/encoder/encoder.h"
#include "core/encoder/leadership/election.h"
#include "core/fleet/children.h"
#include "core/fleet/slot_record.h"

namespace holdfast::inline core {

// This encoder's hold on its slot. A new generation first gets ready beside the host that it replaces, and
// then takes the slot. That host stops, and the fleet elects a leader as after a crash.
class Tenure {
 public:
  Tenure(Instant now, std::uint64_t life, const EncoderConfig& config, const Children& children,
         ServerPort& port);

  // `news` is of its own slot.
  void hear(Instant now, const Address& from, const wire::SlotNews& news);

  struct Fitness {
    wire::Input input{};
    bool hears_most_relays = false;
    bool has_picture = false;  // the newest, or else there is none to have
  };
  // Returns true if another host may just have made a key in this slot.
  bool poll(Instant now, const Fitness& own);
  [[nodiscard]] Instant deadline() const {
    return std::min({slot_.deadline(), next_claim_at_, next_question_at_, next_inquiry_at()});
  }

  // It may lead, and vote.
  [[nodiscard]] bool holds(Instant now) const { return has_taken_slot_ && !replacement(now); }
  // From a host that was alive.
  [[nodiscard]] bool has_just_taken_slot(Instant now) const { return now - relieved_at_ < kSuccessionLasts; }
  // The host that has the slot in its place. It then serves nobody.
  [[nodiscard]] std::optional<Address> replacement(Instant now) const;
  [[nodiscard]] bool is_twin(Instant now) const { return now - twin_heard_at_ < kEncoderSilence; }
  [[nodiscard]] wire::SlotNews news(Instant now) const;

 private:
  void note_predecessors_relays(Instant now);
  [[nodiscard]] bool may_take_slot(Instant now, const Fitness& own);
  void ask_namesake(Instant now);
  void hear_answer(Instant now, const Address& from, const wire::SlotNews& answer);
  [[nodiscard]] Instant next_inquiry_at() const;
  void ask_witnesses(Instant now);
  void ask(const Address& whom);
  void tell_neighbours(Instant now);

  Instant began_at_;
  std::uint64_t life_;
  const EncoderConfig& config_;
  const Children& children_;
  ServerPort& port_;
  SlotRecord slot_;
  bool has_taken_slot_;
  Instant relieved_at_ = kLongAgo;
  Instant asked_since_;
  bool has_asked_ = false;
  wire::Input input_{};
  Instant predecessor_heard_at_ = kLongAgo;
  wire::Input predecessors_input_{};
  bool is_contested_ = false;  // since the last poll
  Instant fit_since_ = kNever;
  Address twin_;
  Instant twin_heard_at_ = kLongAgo;
  Instant next_claim_at_;
  Address namesake_;
  Instant next_question_at_ = kNever;
  Instant inquired_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
