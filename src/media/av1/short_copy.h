#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "core/source/source.h"

namespace holdfast::inline media {

// A standby's file that ends before what the leader has read. It may be a copy that is still arriving, or
// the next lecture with the same intro, and only its further bytes will tell. So the leader is asked for the
// marks that those would have, while it is still there.
class ShortCopy {
 public:
  using Stretches = std::span<const std::uint32_t>;

  explicit ShortCopy(Instant now) : asked_at_(now) {}

  void on_leader(Instant now, const RecordingPlace& leaders);
  void on_size(Instant now, std::int64_t bytes);

  [[nodiscard]] const RecordingPlace& leaders_place() const { return leaders_; }
  // The stretch whose mark to ask for next, or zero.
  [[nodiscard]] std::uint32_t question(Stretches own) const;
  // The leader has said that all of the file is the beginning of its own.
  [[nodiscard]] bool is_confirmed(Stretches own) const;
  // The first answer is still on its way.
  [[nodiscard]] bool is_unanswered(Instant now, Stretches own) const;
  // Nothing says otherwise, and there is an answer to wait for.
  [[nodiscard]] bool may_be_copy(Instant now, Stretches own) const;

 private:
  Instant asked_at_;
  RecordingPlace leaders_;
  std::map<std::uint32_t, std::uint32_t> marks_;  // the leader's, by the number of stretches
  Instant heard_at_ = kLongAgo;
  std::int64_t bytes_ = 0;
  Instant grew_at_ = kLongAgo;
};

}  // namespace holdfast::inline media
