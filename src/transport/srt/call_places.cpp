#include "transport/srt/call_places.h"

#include <algorithm>
#include <sstream>

#include "transport/srt/call_kind.h"

namespace holdfast::inline transport {
namespace {

// So that the text changes only once a second.
constexpr std::uint64_t kHeardStep = 1s / 1us;

}  // namespace

void CallPlaces::note(std::uint64_t now, const Place& place, bool may_be_broken) {
  const std::scoped_lock lock(mutex_);
  if (!is_closed_) places_[place] = {now, may_be_broken};
}

void CallPlaces::set_closed(bool is_closed) {
  const std::scoped_lock lock(mutex_);
  is_closed_ = is_closed;
  if (is_closed) places_.clear();
}

void CallPlaces::give_up(const Place& place) {
  const std::scoped_lock lock(mutex_);
  places_.erase(place);
}

void CallPlaces::forget_old(std::uint64_t now) {
  std::erase_if(places_, [&](const auto& each) {
    return std::chrono::abs(Duration(now - each.second.heard)) > kPlaceIsKept;
  });
}

auto CallPlaces::find_free(std::uint64_t now, const std::string& presenter)
    -> std::map<Place, Holder>::iterator {
  forget_old(now);
  return std::ranges::find_if(places_, [&](const auto& each) {
    return each.first.presenter == presenter && each.second.may_be_broken;
  });
}

std::uint64_t CallPlaces::kept_for(std::uint64_t now, const std::string& presenter) {
  const std::scoped_lock lock(mutex_);
  const auto found = find_free(now, presenter);
  return found == places_.end() ? 0 : found->first.started + 1;
}

CallPlaces::Claim CallPlaces::claim(std::uint64_t now, const std::string& presenter) {
  const std::scoped_lock lock(mutex_);
  const auto found = find_free(now, presenter);
  if (found == places_.end()) return {};
  const auto taken = places_.extract(found);
  return {taken.key().started + 1, taken.mapped().is_recalled};
}

std::string CallPlaces::write(std::uint64_t now) {
  const std::scoped_lock lock(mutex_);
  forget_old(now);
  std::ostringstream text;
  for (const auto& [place, holder] : places_) {
    text << place.presenter << ' ' << place.started << ' '
         << (holder.heard + kHeardStep - 1) / kHeardStep * kHeardStep << '\n';
  }
  return text.str();
}

void CallPlaces::read(const std::string& text) {
  const std::scoped_lock lock(mutex_);
  std::istringstream lines(text);
  Holder holder{.is_recalled = true};
  for (Place place; lines >> place.presenter >> place.started >> holder.heard;) places_[place] = holder;
}

}  // namespace holdfast::inline transport
