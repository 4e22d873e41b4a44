#include "media/av1/recording_prints.h"

namespace holdfast::inline media {

void RecordingPrints::begin(std::uint64_t stated_size) {
  const std::scoped_lock lock(mutex_);
  stated_size_ = stated_size;
  checksums_.clear();
  compare();
}

void RecordingPrints::add(Duration stamp, std::uint32_t checksum) {
  const std::scoped_lock lock(mutex_);
  checksums_.emplace(stamp.count(), checksum);
  compare();
}

RecordingMark RecordingPrints::mark(Duration played) const {
  const std::scoped_lock lock(mutex_);
  if (played <= 0s || !checksums_.contains(0)) return {};
  const auto [stamp, checksum] = *std::prev(checksums_.upper_bound(played.count()));
  return {stated_size_, checksums_.at(0), stamp, checksum};
}

void RecordingPrints::on_leader(const RecordingMark& mark) {
  const std::scoped_lock lock(mutex_);
  if (mark.first_checksum != 0) leaders_ = mark;
  compare();
}

bool RecordingPrints::is_other() const {
  const std::scoped_lock lock(mutex_);
  return is_other_;
}

void RecordingPrints::compare() {
  const auto differ = [](std::uint64_t one, std::uint64_t other) {
    return one != 0 && other != 0 && one != other;
  };
  const auto own = [&](std::uint64_t stamp) { return checksums_.contains(stamp) ? checksums_.at(stamp) : 0; };
  is_other_ = is_other_ || differ(stated_size_, leaders_.stated_size) ||
              differ(own(0), leaders_.first_checksum) || differ(own(leaders_.stamp), leaders_.checksum);
}

}  // namespace holdfast::inline media
