#pragma once

#include <map>
#include <mutex>
#include <string>

#include "core/base/time.h"

namespace holdfast::inline transport {

// When each of a copier's presenters began to send, for a call that takes the place of one that was broken,
// by an outage or by this host's stall or restart. Times are in microseconds of the wall clock. Thread-safe.
class CallPlaces {
 public:
  struct Place {
    std::string presenter;  // with no spaces
    std::uint64_t started = 0;

    friend auto operator<=>(const Place&, const Place&) = default;
  };

  // For as long as a call has it. If that `may_be_broken`, it can be claimed at once.
  void note(std::uint64_t now, const Place& place, bool may_be_broken);
  void give_up(const Place& place);
  // While it is closed it has no places, and notes none.
  void set_closed(bool is_closed);
  // What a new call would get: just after the one that it follows, or zero for a newcomer.
  std::uint64_t kept_for(std::uint64_t now, const std::string& presenter);
  struct Claim {
    std::uint64_t started = 0;
    bool is_recalled = false;  // from the last process
  };
  // The same, which no other call then gets.
  Claim claim(std::uint64_t now, const std::string& presenter);

  // For the next process to read().
  std::string write(std::uint64_t now);
  void read(const std::string& text);

 private:
  struct Holder {
    std::uint64_t heard = 0;
    bool may_be_broken = true;
    bool is_recalled = false;
  };

  // These two need the lock.
  void forget_old(std::uint64_t now);
  std::map<Place, Holder>::iterator find_free(std::uint64_t now, const std::string& presenter);

  std::mutex mutex_;
  bool is_closed_ = false;
  std::map<Place, Holder> places_;
};

}  // namespace holdfast::inline transport
