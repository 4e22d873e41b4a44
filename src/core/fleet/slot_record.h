#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/fleet/timing.h"
#include "core/wire/slot_news.h"

namespace holdfast::inline core {

// What a server knows of one of a lecture's two places for an encoder. The highest generation that has ever
// held the slot keeps it, so all who have heard of a move agree, in whatever order the news came. The slot's
// name is only a hint at where to find that generation.
class SlotRecord {
 public:
  struct Letter {
    Address to;
    wire::SlotNews news;
  };

  SlotRecord(std::string stream, std::uint8_t slot, const Address& named);

  void on_name_changed(const Address& named);
  // `news` is of this slot. It is from no address if this server knew it already.
  void hear(Instant now, const Address& from, const wire::SlotNews& news);

  [[nodiscard]] const wire::Appointment& holder() const { return holder_; }
  [[nodiscard]] std::optional<wire::Appointment> successor(Instant now) const;
  // Or it has just moved.
  [[nodiscard]] bool is_moving(Instant now) const;
  [[nodiscard]] wire::SlotNews news(Instant now) const;

  // A slot that has never moved has nothing to say.
  [[nodiscard]] Instant deadline() const { return due_at_; }
  // At the deadline. Gives what is for the slot's own hosts, and the caller tells its neighbours the news().
  std::vector<Letter> take_letters(Instant now);

 private:
  // What a host said when it last called itself the holder.
  struct Word {
    Instant at = kLongAgo;
    Instant started_at = kLongAgo;
    std::uint64_t life = 0;
  };

  void on_holders_word(Instant now, const Address& host, const Word& word);
  [[nodiscard]] bool is_name_in_doubt() const { return named_ != holder_.host && named_ != Address{}; }

  std::string stream_;
  std::uint8_t slot_;
  Address named_;
  wire::Appointment holder_;
  Instant moved_at_ = kLongAgo;
  Word holders_word_;
  Instant asked_since_ = kNever;  // the holder, whether it lives
  Address former_;                // it may be cut off from everyone else who knows better
  std::optional<Address> twin_;   // it is yet to be told so
  wire::Appointment successor_;
  Instant successor_heard_at_ = kLongAgo;
  Instant due_at_ = kNever;
};

}  // namespace holdfast::inline core
