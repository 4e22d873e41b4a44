#include "media/av1/sender_stamps.h"

#include <algorithm>
#include <random>
#include <vector>

namespace holdfast::inline media {
namespace {

// Two outputs and the other encoder's two, and as many that have just ended.
constexpr std::size_t kMostLines = 8;
// Over twice the longest hold, at 60 a second.
constexpr std::size_t kMostPictures = 1024;
// As long as a second of pictures, so most often with a key among them.
constexpr int kSureRun = 32;
// A line that begins later than this after the other's last picture is a new call, even with the same clip.
constexpr Duration kLongestPause = 1s;
// A standby that has just taken over may still be reading what it had missed.
constexpr Duration kKeepsUpFor = 2s;

}  // namespace

std::uint16_t SenderStamps::draw_line() {
  std::random_device entropy;
  return std::uniform_int_distribution<std::uint16_t>(1)(entropy);
}

void SenderStamps::note(Instant at, const SenderStamp& stamp, std::optional<Duration> shows) {
  if (!stamp) return;
  const std::scoped_lock lock(mutex_);
  auto line = std::ranges::find(lines_, stamp.line, &Line::id);
  if (line == lines_.end()) {
    const auto last_seen = [](const Line& each) { return each.pictures.back().at; };
    if (lines_.size() == kMostLines) lines_.erase(std::ranges::min_element(lines_, {}, last_seen));
    line = lines_.insert(lines_.end(), {.id = stamp.line, .began_at = at});
  } else if (line->pictures.back().time == stamp.time) {
    return;
  }
  line->pictures.push_back({at, stamp.time, stamp.print, shows});
  if (line->pictures.size() > kMostPictures) line->pictures.pop_front();
}

void SenderStamps::note_shown(Instant at, const SenderStamp& stamp, bool is_standby) {
  note(at, stamp);
  const std::scoped_lock lock(mutex_);
  shown_ = stamp;
  shown_at_ = at;
  is_standby_ = is_standby;
}

bool SenderStamps::is_before(Instant now, const SenderStamp& own, const SenderStamp& shown) const {
  if (const std::scoped_lock lock(mutex_); now > shown_at_ + kLongestHold) return false;
  return lead(own, shown).value_or(Duration{}) < -kSameTime;
}

std::optional<Instant> SenderStamps::leaders_origin(Instant now, std::uint16_t line) const {
  std::unique_lock lock(mutex_);
  if (!is_standby_ || now > shown_at_ + kKeepsUpFor) return std::nullopt;
  const auto [at, shown] = std::pair(shown_at_, shown_);
  lock.unlock();
  const std::optional<Duration> zero = lead({.line = line}, shown);
  return zero ? std::optional(at + *zero) : std::nullopt;
}

SenderStamp SenderStamps::find(std::uint16_t line, Duration time) const {
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::find(lines_, line, &Line::id);
  if (found == lines_.end()) return {};
  const auto picture = std::find_if(found->pictures.rbegin(), found->pictures.rend(),
                                    [&](const Sighting& each) { return each.time == time; });
  if (picture == found->pictures.rend()) return {.line = line, .time = time};
  return {line, picture->shows ? 0 : picture->print, picture->shows.value_or(time)};
}

// Packets recur on a still screen, in a loop, and wherever two pictures change alike. So one tells a place
// only if `own` has had it once, and the pictures before it agree too.
SenderStamps::Offset SenderStamps::by_prints(const Line& own, const Line& shown) {
  std::vector<Sighting> by_print(own.pictures.begin(), own.pictures.end());
  std::vector<Sighting> by_time = by_print;
  std::ranges::sort(by_print, {}, &Sighting::print);
  std::ranges::sort(by_time, {}, &Sighting::time);
  const auto count_agreeing = [&](auto picture, Duration offset) {
    int count = 0;
    for (; picture != shown.pictures.rend() && count < kSureRun; ++picture) {
      const Duration time = picture->time - offset;
      if (time < by_time.front().time - kSameTime) break;
      const auto twin = std::ranges::lower_bound(by_time, time - kSameTime, {}, &Sighting::time);
      if (twin == by_time.end() || twin->time > time + kSameTime || picture->print == 0) continue;
      if (twin->print != picture->print) return 0;
      ++count;
    }
    return count;
  };

  Offset unsure;
  for (auto picture = shown.pictures.rbegin(); picture != shown.pictures.rend(); ++picture) {
    const auto twins = std::ranges::equal_range(by_print, picture->print, {}, &Sighting::print);
    if (twins.size() != 1) continue;
    const Duration offset = picture->time - twins.front().time;
    const int agreeing = count_agreeing(picture, offset);
    if (agreeing == kSureRun) return offset;
    if (agreeing > 0 && !unsure) unsure = offset;
  }
  return unsure;
}

SenderStamps::Offset SenderStamps::by_delays(const Line& own, const Line& shown) {
  const auto origin = [](const Line& line) {
    Instant least = kNever;
    for (const Sighting& picture : line.pictures) least = std::min(least, picture.at - picture.time);
    return least;
  };
  return origin(own) - origin(shown);
}

std::optional<Duration> SenderStamps::lead_by(Offset (*tie)(const Line&, const Line&), const SenderStamp& own,
                                              const SenderStamp& shown) const {
  const std::scoped_lock lock(mutex_);
  const auto own_line = std::ranges::find(lines_, own.line, &Line::id);
  const auto shown_line = std::ranges::find(lines_, shown.line, &Line::id);
  if (own_line == lines_.end() || shown_line == lines_.end() ||
      own_line->began_at > shown_line->pictures.back().at + kLongestPause)
    return std::nullopt;
  const Offset offset = own_line == shown_line ? Duration{} : tie(*own_line, *shown_line);
  return offset ? std::optional(own.time + *offset - shown.time) : std::nullopt;
}

std::optional<Duration> SenderStamps::lead(const SenderStamp& own, const SenderStamp& shown) const {
  return lead_by(by_prints, own, shown);
}

std::optional<Duration> SenderStamps::likely_lead(const SenderStamp& own, const SenderStamp& shown) const {
  const std::optional<Duration> exact = lead(own, shown);
  return exact ? exact : lead_by(by_delays, own, shown);
}

}  // namespace holdfast::inline media
