#pragma once

#include <map>
#include <mutex>

#include "core/base/recording_mark.h"
#include "core/base/time.h"

namespace holdfast::inline media {

// Checksums of some of a recording's pictures, by which a standby finds that the leader plays another. Any
// thread may call.
class RecordingPrints {
 public:
  // The recording has been opened, perhaps once more.
  void begin(std::uint64_t stated_size);
  // `stamp` counts from its first picture.
  void add(Duration stamp, std::uint32_t checksum);
  [[nodiscard]] RecordingMark mark(Duration played) const;

  void on_leader(const RecordingMark& mark);
  // For good, since two lectures may have a slide in common.
  [[nodiscard]] bool is_other() const;

 private:
  void compare();

  mutable std::mutex mutex_;
  std::uint64_t stated_size_ = 0;
  std::map<std::uint64_t, std::uint32_t> checksums_;
  RecordingMark leaders_;
  bool is_other_ = false;
};

}  // namespace holdfast::inline media
