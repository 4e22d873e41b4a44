#pragma once

#include <map>
#include <mutex>
#include <string>

#include "core/base/time.h"

namespace holdfast::inline service {

// When each presenter began to send, for a call that takes the place of one that was broken: a page's by an
// outage, or any by this host's restart. Times are in microseconds of the wall clock. Thread-safe.
class CallPlaces {
 public:
  // `presenter` has no spaces.
  void note(std::uint64_t now, const std::string& presenter, std::uint64_t started);
  // Zero for a newcomer. Several calls from one address are put in the order in which they ask.
  std::uint64_t start_of(std::uint64_t now, const std::string& presenter, bool is_page);

  // For the next process to read(). It forgets those that are too old.
  std::string write(std::uint64_t now);
  void read(const std::string& text);

 private:
  struct Place {
    std::uint64_t started = 0;
    std::uint64_t heard = 0;

    [[nodiscard]] Duration silence(std::uint64_t now) const {
      return std::chrono::abs(Duration(now - heard));
    }
  };

  mutable std::mutex mutex_;
  std::map<std::string, Place> places_;
  std::map<std::string, Place> former_;  // of the last process
};

}  // namespace holdfast::inline service
