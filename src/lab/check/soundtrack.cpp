#include "lab/check/soundtrack.h"

namespace holdfast::inline lab::check {

void Soundtrack::add(TrueTime at, const Event& sounded) {
  const TrueTime captured = at - Duration{sounded.count};
  const auto same = indexes_.lower_bound({sounded.epoch, sounded.report, 0});
  if (same == indexes_.end() || std::get<0>(same->first) != sounded.epoch ||
      std::get<1>(same->first) != sounded.report) {
    cost_.add(captured, sounded.bytes);
  }
  if (indexes_.emplace(Name{sounded.epoch, sounded.report, sounded.checksum}, captured_.size()).second) {
    captured_.push_back(captured);
  }
}

std::optional<Soundtrack::Index> Soundtrack::find(const Event& played) const {
  const auto found = indexes_.find({played.epoch, played.report, played.checksum});
  return found == indexes_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace holdfast::inline lab::check
