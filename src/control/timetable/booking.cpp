#include "control/timetable/booking.h"

#include <fmt/format.h>
#include <unictype.h>
#include <uninorm.h>
#include <unistr.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <memory>
#include <sstream>
#include <stdexcept>
#include <utility>

#include "control/timetable/times.h"
#include "core/base/terms.h"
#include "core/wire/lecture_id.h"

namespace holdfast::inline control {
namespace {

using namespace std::chrono;

constexpr sys_seconds kFirstStart = sys_days(2026y / 1 / 1);
constexpr sys_seconds kLastEnd = sys_days(2100y / 1 / 1);

void require(bool holds, const char* cause) {
  if (!holds) throw std::invalid_argument(cause);
}

std::string read_text(const Cell& cell, const std::string& name, std::size_t most_bytes) {
  std::string text = cell(name);
  if (text.size() > most_bytes)
    throw std::invalid_argument(name + ": must be at most " + std::to_string(most_bytes) + " bytes");
  if (std::ranges::any_of(text, [](unsigned char c) { return c < ' ' || c == 0x7f; }))
    throw std::invalid_argument(name + ": has a line break or another control character");
  if (u8_check(reinterpret_cast<const std::uint8_t*>(text.data()), text.size()) != nullptr)
    throw std::invalid_argument(name + ": is not UTF-8 text; save a file as CSV in UTF-8");
  return text;
}

bool is_of_stream_name(char letter) {
  return isalnum(static_cast<unsigned char>(letter)) != 0 || letter == '-' || letter == '_' || letter == '.';
}

bool is_stream_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameBytes && std::ranges::all_of(name, is_of_stream_name);
}

// With each accent apart from its letter.
std::u32string decomposed(const std::string& text) {
  std::size_t size = 0;
  const std::unique_ptr<std::uint32_t, decltype(&free)> wide(
      u8_to_u32(reinterpret_cast<const std::uint8_t*>(text.data()), text.size(), nullptr, &size), &free);
  const std::unique_ptr<std::uint32_t, decltype(&free)> apart(
      u32_normalize(UNINORM_NFKD, wide.get(), size, nullptr, &size), &free);
  return {apart.get(), apart.get() + size};
}

// Not a number if it is none.
template <typename Number>
double read_number(std::string_view text, double otherwise) {
  Number number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (text.empty()) return otherwise;
  return error == std::errc{} && end == text.end() ? static_cast<double>(number) : NAN;
}

bool read_record(std::string text) {
  std::ranges::transform(text, text.begin(), [](unsigned char c) { return tolower(c); });
  if (text == "yes" || text == "true" || text == "1") return true;
  require(text.empty() || text == "no" || text == "false" || text == "0", "record: must be yes, no or empty");
  return false;
}

// In the order of Ordered. An early start is no field.
constexpr std::array<std::string_view, 10> kOrderedFields{
    "until", "title", "class_size", "max_mbps", "site", "input", "record", "", "", "room"};

// False if it had that value.
bool take(Ordered field, const BookedLecture& from, BookedLecture& to) {
  const auto copy = [&](auto member) { return std::exchange(to.*member, from.*member) != from.*member; };
  switch (field) {
    case Ordered::kUntil:
      return copy(&BookedLecture::until);
    case Ordered::kTitle:
      return copy(&BookedLecture::title);
    case Ordered::kClassSize:
      return copy(&BookedLecture::class_size);
    case Ordered::kMaxMbps:
      return copy(&BookedLecture::max_kbps);
    case Ordered::kSite:
      return copy(&BookedLecture::site);
    case Ordered::kInput:
      return copy(&BookedLecture::input);
    case Ordered::kRecord:
      return copy(&BookedLecture::record);
    case Ordered::kRoom:
      return copy(&BookedLecture::room);
    default:
      return false;
  }
}

Ordered field_named(std::string_view name) {
  return static_cast<Ordered>(std::ranges::find(kOrderedFields, name) - kOrderedFields.begin());
}

}  // namespace

sys_seconds BookedLecture::shown_from() const {
  const auto page = orders.find(Ordered::kEarlyStartOfPage);
  return page == orders.end() ? has_room_from() : std::min(has_room_from(), page->second);
}

sys_seconds BookedLecture::has_room_from() const {
  const auto early = orders.find(Ordered::kEarlyStart);
  return early == orders.end() ? from : std::min(from, early->second);
}

std::string format_orders(const Orders& orders) {
  std::string text;
  for (const auto& [field, at] : orders) {
    text += (text.empty() ? "" : " ") + std::to_string(raw(field)) + ' ' +
            std::to_string(at.time_since_epoch().count());
  }
  return text;
}

Orders parse_orders(const std::string& text) {
  Orders orders;
  std::istringstream words(text);
  for (std::uint32_t field = 0, at = 0; words >> field >> at;)
    orders[static_cast<Ordered>(static_cast<std::uint8_t>(field))] = sys_seconds(seconds(at));
  return orders;
}

void require_stream_name(std::string_view name) {
  require(is_stream_name(name), "stream: must be 1 to 32 ASCII letters, digits, dots, dashes or underscores");
}

std::string stream_named(std::string_view course) {
  if (is_stream_name(course)) return std::string(course);
  const std::string text =
      read_text([&](auto /*name*/) { return std::string(course); }, "stream", kMaxTitleBytes);
  const std::u32string letters = decomposed(text);
  require(std::ranges::any_of(letters, uc_is_alnum), "stream: must have a letter or a digit");
  std::string name;
  bool is_parted = false;
  bool is_whole = true;
  for (const char32_t letter : letters) {
    if (uc_is_property_default_ignorable_code_point(letter)) continue;
    if (letter < 0x80 && is_of_stream_name(static_cast<char>(letter))) {
      name.append(std::exchange(is_parted, false) ? "-" : "") += static_cast<char>(letter);
      continue;
    }
    is_whole = is_whole && uc_is_property_white_space(letter);
    is_parted = is_parted || (!name.empty() && uc_combining_class(letter) == 0);
  }
  if (is_whole && is_stream_name(name)) return name;
  // What was left out may be all that tells two courses apart.
  const std::string hash =
      fmt::format("-{:08x}", static_cast<std::uint64_t>(room_id(text)) >> 8 & UINT32_MAX);
  name.resize(std::min(name.size(), kMaxNameBytes - hash.size()));
  name.erase(name.find_last_not_of('-') + 1);
  return (name.empty() ? "course" : name) + hash;
}

BookedLecture read_booking(const Cell& cell) {
  BookedLecture booking{.stream = stream_named(cell("stream")),
                        .title = read_text(cell, "title", kMaxTitleBytes),
                        .from = parse_time("from", cell("from")),
                        .until = parse_time("until", cell("until")),
                        .site = read_text(cell, "site", kMaxNameBytes),
                        .input = read_text(cell, "input", kMaxInputBytes),
                        .record = read_record(cell("record")),
                        .room = read_room_name(cell("room"))};
  require(booking.from > kFirstStart && booking.from < kLastEnd, "from: must be in the years 2026 to 2099");
  require(booking.until >= booking.from + 1min && booking.until <= booking.from + kLongestLecture,
          "until: must be 1 minute to 24 hours after from");
  std::string count = cell("class_size");
  // Any other point may part thousands.
  if (count.size() > 2 && count.ends_with(".0")) count.resize(count.size() - 2);
  const double class_size = read_number<std::uint32_t>(count, kDefaultClassSize);
  require(class_size <= 1e6, "class_size: must be a whole number up to 1000000, in digits alone");
  booking.class_size = static_cast<std::uint32_t>(class_size);
  std::string cap = cell("max_mbps");
  std::ranges::replace(cap, ',', '.');
  const double mbps = read_number<double>(cap, 0);
  require(cap.empty() || (mbps >= 0.1 && mbps <= 1000),
          "max_mbps: must be a number from 0.1 to 1000, or empty");
  booking.max_kbps = static_cast<std::uint32_t>(std::lround(mbps * 1000));
  return booking;
}

OmittedFields fields_other_than(std::span<const std::string> stated) {
  OmittedFields omitted(kBookingFields.begin(), kBookingFields.end());
  for (const std::string& name : stated) std::erase(omitted, name);
  return omitted;
}

void keep_omitted(const OmittedFields& omitted, const BookedLecture& old, BookedLecture& changed) {
  for (const std::string_view name : omitted) take(field_named(name), old, changed);
}

void note_orders(sys_seconds at, const OmittedFields& omitted, const BookedLecture& old,
                 BookedLecture& changed) {
  for (const std::string_view name : kOrderedFields) {
    if (name.empty() || std::ranges::count(omitted, name) > 0) continue;
    if (name == "until" && changed.until == old.until) continue;
    changed.orders[field_named(name)] = at;
  }
}

std::vector<std::string_view> keep_ordered(const BookedLecture& old, BookedLecture& changed) {
  std::vector<std::string_view> kept;
  for (const auto& [field, at] : old.orders) {
    if (take(field, old, changed)) kept.push_back(kOrderedFields[raw(field)]);
  }
  return kept;
}

sys_seconds stamp_of_change(sys_seconds now, const BookedLecture& booking) {
  sys_seconds stamp = std::max(now, booking.changed_at + 1s);
  for (const auto& [field, at] : booking.orders) stamp = std::max(stamp, at + 1s);
  return stamp;
}

BookedLecture reconciled(const BookedLecture& own, const BookedLecture& other) {
  const bool is_other_later = other.changed_at > own.changed_at;
  const BookedLecture& later = is_other_later ? other : own;
  const BookedLecture& earlier = is_other_later ? own : other;
  BookedLecture both = later;
  for (const auto& [field, at] : earlier.orders) {
    if (both.orders.contains(field) && both.orders.at(field) >= at) continue;
    both.orders[field] = at;
    take(field, earlier, both);
  }
  if (both != later) both.changed_at += 1s;
  both.state = own.state;
  return both;
}

LectureId lecture_id_at(std::string_view stream, sys_seconds start) {
  return LectureId{raw(first_lecture_of(stream)) + static_cast<std::uint64_t>((start - kFirstStart).count())};
}

sys_seconds start_by_id(LectureId id) {
  return kFirstStart + seconds(number_of(id)) - 1s;
}

}  // namespace holdfast::inline control
