#include "service/recorder/inventory.h"

#include <algorithm>
#include <set>

namespace holdfast::inline service {
namespace {

constexpr Duration kStretch = 4s;
constexpr Inventory::Stretch kCaptions = UINT64_MAX;
// In a summary, this and an epoch come before that epoch's origin. No stretch has such a number.
constexpr std::uint64_t kOriginMark = UINT32_MAX - 1;
constexpr Duration kSameClockWithin = 1s;
// A takeover or a power cut of all relays may cost less, which no student saw either.
constexpr Duration kLeastHole = 10s;
constexpr std::uint64_t kFramesOfAHole = 30;
constexpr std::size_t kAnswerBytes = std::size_t{4} << 20;

std::string pack(const std::vector<std::uint64_t>& numbers) {
  return {reinterpret_cast<const char*>(numbers.data()), numbers.size() * sizeof(std::uint64_t)};
}

std::vector<std::uint64_t> unpack(std::string_view bytes) {
  std::vector<std::uint64_t> numbers(bytes.size() / sizeof(std::uint64_t));
  std::copy_n(bytes.begin(), numbers.size() * sizeof(std::uint64_t), reinterpret_cast<char*>(numbers.data()));
  return numbers;
}

}  // namespace

void Inventory::note_origin(const ArchiveEntry& entry) {
  const Duration origin = entry.received.time_since_epoch() - entry.captured;
  Duration& least = origins_.try_emplace(entry.epoch, origin).first->second;
  least = std::min(least, origin);
}

void Inventory::redate(ArchiveWallTime upgraded_at) {
  upgraded_at_ = upgraded_at;
  ArchiveFiles(files_).scan([this](const ArchiveEntry& entry, EntryPlace /*place*/) {
    if (entry.kind == EntryKind::kFrame && entry.received < upgraded_at_) note_origin(entry);
  });
}

const Inventory::Totals& Inventory::refresh() {
  files_.scan([this](ArchiveEntry entry, EntryPlace place) {
    totals_.bytes += place.size;
    if (entry.kind == EntryKind::kBlank) return;
    if (entry.received < upgraded_at_ && entry.captured > 0us && origins_.contains(entry.epoch))
      entry.received = ArchiveWallTime(origins_.at(entry.epoch) + entry.captured);
    const Stretch stretch = static_cast<std::uint64_t>(entry.captured / kStretch) << 32 | entry.epoch;
    Items& items = stretches_[entry.kind == EntryKind::kCaption ? kCaptions : stretch];
    const std::uint64_t identity = entry.identity();
    const auto later = std::ranges::lower_bound(items.sorted, identity, {}, &Item::identity);
    const Item item{identity,       place,       entry.received, entry.made(),
                    entry.captured, entry.epoch, entry.take(),   entry.kind};
    items.takes.insert(item.take);
    totals_.has_seals = totals_.has_seals || item.take != Take::kUnsealed;
    latest_input_ = std::max(latest_input_, item.date - item.made.from);
    items.first = std::min(items.first, item.made.from);
    items.last = std::max(items.last, item.made.until);
    if (later != items.sorted.end() && later->identity == identity) return items.repeats.push_back(item);
    items.sorted.insert(later, item);
    items.digest += identity;
    totals_.digest += identity;
    if (entry.kind == EntryKind::kCaption) return captions_.push_back({entry.caption_id(), item});
    note_origin(entry);
    totals_.first = std::min(totals_.first, entry.received);
    totals_.last = std::max(totals_.last, entry.received);
  });
  return totals_;
}

std::vector<std::uint64_t> Inventory::identities() const {
  std::vector<std::uint64_t> all;
  for (const auto& [stretch, items] : stretches_)
    std::ranges::transform(items.sorted, std::back_inserter(all), &Item::identity);
  std::ranges::sort(all);
  return all;
}

std::vector<std::uint64_t> Inventory::captions_in(const Cuts& cuts) const {
  std::vector<std::uint64_t> ids;
  for (const auto& [id, item] : captions_) {
    if (is_cut(cuts, item.kind, item.epoch, item.captured)) ids.push_back(id);
  }
  return ids;
}

std::optional<FrameHeader> Inventory::header_of(const Item& item) const {
  std::optional<ArchiveEntry> entry = files_.load(item.place);
  if (!entry || entry->kind != EntryKind::kFrame) return std::nullopt;
  const std::optional<Frame> frame = Frame::verify(std::move(entry->body));
  return frame ? std::optional(frame->header()) : std::nullopt;
}

bool Inventory::has_hole(const Cuts& cuts, bool cannot_pause) const {
  std::vector<const Item*> frames;
  for (const auto& [stretch, items] : stretches_) {
    for (const Item& item : items.sorted) {
      if (item.kind == EntryKind::kFrame) frames.push_back(&item);
    }
  }
  std::ranges::sort(frames, {}, [](const Item* item) { return std::pair(item->epoch, item->captured); });
  const auto is_hole_between = [&](const Item* before, const Item* after) {
    if (before->epoch != after->epoch || before->take != after->take ||
        (before->take == Take::kUnsealed && !cannot_pause))
      return false;
    Duration missing = after->captured - before->captured;
    if (missing <= kLeastHole) return false;
    for (const Cut& cut : cuts) {
      const Duration overlap = std::min(cut.until, after->captured) - std::max(cut.from, before->captured);
      if (cut.epoch == before->epoch) missing -= std::max(overlap, Duration{});
    }
    // A leader makes no frames while it has no source, and a new one counts as if it had.
    const auto last = header_of(*before);
    const auto next = header_of(*after);
    return missing > kLeastHole && last && next && term_of(last->id) == term_of(next->id) &&
           next->serial > last->serial + kFramesOfAHole;
  };
  return std::ranges::adjacent_find(frames, is_hole_between) != frames.end();
}

// Each stretch, and its digest.
std::string Inventory::summary() const {
  std::vector<std::uint64_t> numbers;
  for (const auto& [stretch, items] : stretches_) numbers.insert(numbers.end(), {stretch, items.digest});
  for (const auto& [epoch, origin] : origins_)
    numbers.insert(numbers.end(), {kOriginMark << 32 | epoch, static_cast<std::uint64_t>(origin.count())});
  return pack(numbers);
}

// Each is a stretch that differs, and the identities that this archive has of it.
std::vector<std::string> Inventory::requests(std::string_view summary) const {
  const std::vector<std::uint64_t> theirs = unpack(summary);
  std::vector<std::string> requests;
  for (std::size_t at = 0; at + 1 < theirs.size(); at += 2) {
    if (theirs[at] >> 32 == kOriginMark) continue;
    std::vector<std::uint64_t> request{theirs[at]};
    if (const auto own = stretches_.find(theirs[at]); own != stretches_.end()) {
      if (own->second.digest == theirs[at + 1]) continue;
      for (const Item& item : own->second.sorted) request.push_back(item.identity);
    }
    requests.push_back(pack(request));
  }
  return requests;
}

Bytes Inventory::answer(std::string_view request, ArchiveWallTime until) const {
  std::vector<std::uint64_t> numbers = unpack(request);
  Bytes entries;
  if (numbers.empty() || !stretches_.contains(numbers[0])) return entries;
  const auto held = std::span(numbers).subspan(1);
  std::ranges::sort(held);
  for (const Item& item : stretches_.at(numbers[0]).sorted) {
    if (entries.size() > kAnswerBytes || std::ranges::binary_search(held, item.identity)) continue;
    const std::optional<ArchiveEntry> entry = files_.load(item.place);
    if (entry && entry->received <= until) append_entry(entries, files_.lecture(), *entry);
  }
  return entries;
}

bool Inventory::holds(std::string_view request) const {
  const std::vector<std::uint64_t> numbers = unpack(request);
  if (numbers.empty() || !stretches_.contains(numbers[0])) return false;
  const std::vector<Item>& own = stretches_.at(numbers[0]).sorted;
  return std::ranges::all_of(std::span(numbers).subspan(1), [&](std::uint64_t identity) {
    return std::ranges::binary_search(own, identity, {}, &Item::identity);
  });
}

bool Inventory::is_spanned_by(std::string_view summary) const {
  const std::vector<std::uint64_t> theirs = unpack(summary);
  std::size_t shared = 0;
  for (std::size_t at = 0; at < theirs.size(); at += 2) shared += stretches_.count(theirs[at]);
  return shared == stretches_.size();
}

Leads Inventory::leads_over(std::string_view summary) const {
  const std::vector<std::uint64_t> theirs = unpack(summary);
  Leads leads;
  for (std::size_t at = 0; at + 1 < theirs.size(); at += 2) {
    const auto own = origins_.find(static_cast<std::uint32_t>(theirs[at]));
    if (theirs[at] >> 32 != kOriginMark || own == origins_.end()) continue;
    const Duration lead(
        static_cast<std::int64_t>(static_cast<std::uint64_t>(own->second.count()) - theirs[at + 1]));
    leads.since[ArchiveWallTime(Duration(theirs[at + 1]))] =
        std::chrono::abs(lead) > kSameClockWithin ? lead : Duration{};
  }
  return leads;
}

std::optional<ArchiveWallTime> Inventory::earliest_in(const Pauses& pauses) const {
  std::optional<ArchiveWallTime> earliest;
  for (const auto& each : stretches_) {
    const Items& items = each.second;
    const auto may_go = [&](Take take) { return is_off_the_record(pauses, take, items.first, items.last); };
    if (std::ranges::none_of(items.takes, may_go)) continue;
    for (const Item& item : items.sorted) {
      if (item.is_in(pauses)) earliest = std::min(earliest.value_or(item.date), item.date);
    }
  }
  return earliest;
}

void Inventory::blank(const Pauses& pauses) {
  blank_with_changes([&](const Item& item) { return item.is_in(pauses); });
}

void Inventory::blank(const Cuts& cuts) {
  Pauses dates;
  blank_with_changes([&](const Item& item) {
    if (!is_cut(cuts, item.kind, item.epoch, item.captured)) return false;
    dates[item.date.time_since_epoch() / 1s] = {item.date - 1s, item.date + 1s};
    return true;
  });
  blank_scraps(std::move(dates));
}

void Inventory::blank_with_changes(const std::function<bool(const Item&)>& goes) {
  ArchiveWallTime earliest = ArchiveWallTime::max();
  std::set<std::pair<Epoch, FrameId>> hidden;
  blank_if([&](const Item& item) {
    if (!goes(item)) return false;
    earliest = std::min(earliest, item.date);
    if (const auto header = header_of(item)) hidden.emplace(header->epoch, header->id);
    return true;
  });
  blank_if([&](const Item& item) {
    const auto header = item.date > earliest ? header_of(item) : std::nullopt;
    return header && !is_key(header->kind) && hidden.contains({header->epoch, header->reference});
  });
  totals_.first = ArchiveWallTime::max();
  totals_.last = {};
  for (const auto& [stretch, items] : stretches_) {
    if (stretch == kCaptions) continue;
    for (const Item& item : items.sorted) {
      totals_.first = std::min(totals_.first, item.date);
      totals_.last = std::max(totals_.last, item.date);
    }
  }
}

void Inventory::blank_scraps(Pauses pauses) {
  // A scrap shows no take, so it goes by its date.
  for (auto& [revision, pause] : pauses) pause.through = {};
  files_.blank_scraps([&](const DateSpan& dates) {
    return is_off_the_record(pauses, Take::kUnsealed, dates.from - latest_input_, dates.until);
  });
}

void Inventory::blank_if(const std::function<bool(const Item&)>& goes) {
  std::set<std::uint64_t> gone;
  std::vector<EntryPlace> places;
  for (const auto& [stretch, items] : stretches_) {
    for (const Item& item : items.sorted) {
      if (!goes(item)) continue;
      gone.insert(item.identity);
      places.push_back(item.place);
    }
    for (const Item& item : items.repeats) {
      if (gone.contains(item.identity)) places.push_back(item.place);
    }
  }
  files_.blank(places);
  const auto is_gone = [&](const Item& item) { return gone.contains(item.identity); };
  totals_.digest = 0;
  for (auto& [stretch, items] : stretches_) {
    std::erase_if(items.sorted, is_gone);
    std::erase_if(items.repeats, is_gone);
    items.digest = 0;
    for (const Item& item : items.sorted) items.digest += item.identity;
    totals_.digest += items.digest;
  }
  std::erase_if(stretches_, [](const auto& each) { return each.second.sorted.empty(); });
}

}  // namespace holdfast::inline service
