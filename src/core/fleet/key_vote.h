#pragma once

#include <algorithm>
#include <cstdint>

#include "core/base/time.h"

namespace holdfast::inline core {

inline constexpr Duration kKeySpacing = 2030ms;  // clocks drift
// A key takes about 300 ms to make. Someone waits for each, so it is begun this long before it may go out.
inline constexpr Duration kKeyLead = 400ms;
// A key may go out only this soon after the vote request that was consented to. An encoder whose voters are
// far away asks for longer, of which the request's way to them has used up the rest.
inline constexpr Duration kConsentLife = 330ms;
inline constexpr Duration kLongestConsent = 2 * kConsentLife;
// A voter that restarts within this time of its last answer has missed no change of voters, whatever its disk
// holds: control waits for longer before it relies on what a voter has kept.
inline constexpr Duration kVoterTrustedFor = 20s;

// Tells a voter's next process that this one gives longer consents than kConsentLife. If every start allowed
// for those, a first key would come later than joiners are promised.
class VoteNote {
 public:
  virtual ~VoteNote() = default;
  // By the last process.
  [[nodiscard]] virtual Instant bound_until() const = 0;
  // False until the note is made.
  virtual bool keep() = 0;
};

// One voter's part in keeping two encoders' keys apart. Having consented to one encoder's key, it consents to
// no other's until that key is 2 s old.
class KeyVote {
 public:
  // It may have consented just before it restarted.
  explicit KeyVote(Instant now, VoteNote* note = nullptr)
      : note_(note),
        bound_until_(
            std::max(now + kConsentLife + kKeySpacing, note == nullptr ? kLongAgo : note->bound_until())) {}

  bool consent(Instant now, std::uint64_t life, Duration lasts = kConsentLife) {
    if (life == 0 || now < free_at(life)) return false;
    if (lasts > kConsentLife && note_ != nullptr && !note_->keep()) return false;
    life_ = life;
    bound_until_ = std::max(bound_until_, now + std::min(lasts, kLongestConsent) + kKeySpacing);
    return true;
  }

  [[nodiscard]] Instant free_at(std::uint64_t life) const { return life == life_ ? kLongAgo : bound_until_; }

 private:
  VoteNote* note_;
  std::uint64_t life_ = 0;
  Instant bound_until_;
};

}  // namespace holdfast::inline core
