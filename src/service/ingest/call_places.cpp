#include "service/ingest/call_places.h"

#include <sstream>

#include "transport/srt/call_kind.h"

namespace holdfast::inline service {
namespace {

// A call that goes on is noted more often.
constexpr Duration kEndedAfter = 2s;
// So that the text changes only once a second.
constexpr std::uint64_t kHeardStep = 1s / 1us;

}  // namespace

void CallPlaces::note(std::uint64_t now, const std::string& presenter, std::uint64_t started) {
  const std::scoped_lock lock(mutex_);
  Place& place = places_[presenter];
  if (started <= place.started || place.silence(now) > kEndedAfter) place = {started, now};
}

std::uint64_t CallPlaces::start_of(std::uint64_t now, const std::string& presenter, bool is_page) {
  const std::scoped_lock lock(mutex_);
  auto& known = is_page && places_.contains(presenter) ? places_ : former_;
  const auto found = known.find(presenter);
  return found != known.end() && found->second.silence(now) <= kPlaceIsKept ? found->second.started++ : 0;
}

std::string CallPlaces::write(std::uint64_t now) {
  const std::scoped_lock lock(mutex_);
  std::ostringstream text;
  for (auto* known : {&former_, &places_}) {
    std::erase_if(*known, [&](const auto& each) { return each.second.silence(now) > kPlaceIsKept; });
    for (const auto& [presenter, place] : *known) {
      if (known == &former_ || place.silence(now) <= kEndedAfter) {
        text << presenter << ' ' << place.started << ' ' << (place.heard / kHeardStep + 1) * kHeardStep
             << '\n';
      }
    }
  }
  return text.str();
}

void CallPlaces::read(const std::string& text) {
  const std::scoped_lock lock(mutex_);
  std::istringstream lines(text);
  Place place;
  for (std::string presenter; lines >> presenter >> place.started >> place.heard;) former_[presenter] = place;
}

}  // namespace holdfast::inline service
