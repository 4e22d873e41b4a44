#include "core/captions/caption_log.h"

#include <utility>

namespace holdfast::inline core {
namespace {

constexpr std::size_t kMostEntries = 2048;
constexpr std::size_t kMostSenders = 256;
constexpr std::uint32_t kAnnouncedLines = 4;
constexpr std::size_t kMostInAnswer = 8;
// Three copies are sent before the line is due on the screen.
constexpr Duration kFirstRepeat = 40ms;
constexpr Duration kSlowestRepeat = 500ms;
// The rest of a viewer's hold is for the way down.
constexpr Duration kLongestOpenGap = kLongestCaptionHold - 1s;

}  // namespace

bool CaptionLog::has(std::uint64_t line) const {
  return std::any_of(entries_.rbegin(), entries_.rend(),
                     [&](const Entry& entry) { return entry.line.id == line; });
}

bool CaptionLog::is_reading(std::uint64_t log) const {
  return std::ranges::find(senders_, log, &wire::CaptionRequest::log) != senders_.end();
}

bool CaptionLog::is_overtaken(Instant now, std::uint64_t line, Duration age) const {
  return std::ranges::any_of(gaps_, [&](const Gap& gap) {
    return now - gap.found_at > kLongestOpenGap && (gap.missing == line || now - age < gap.posted_at);
  });
}

std::uint64_t CaptionLog::newest(Instant now) const {
  return entries_.empty() || now - entries_.back().posted_at > kLongestCaptionGap ? 0
                                                                                  : entries_.back().line.id;
}

void CaptionLog::add(Instant now, const wire::CaptionLine& line) {
  const auto is_live_copy = [&](const Entry& entry) {
    return entry.line.id == line.id && now - entry.posted_at < life_;
  };
  if (line.age < life_ && std::none_of(entries_.rbegin(), entries_.rend(), is_live_copy)) append(now, line);
}

void CaptionLog::append(Instant now, const wire::CaptionLine& line) {
  std::erase_if(gaps_,
                [&](const Gap& gap) { return gap.missing == line.id || now - gap.posted_at >= life_; });
  if (line.after != 0 && !has(line.after)) gaps_.push_back({line.after, now - line.age, now});
  entries_.push_back({line, now - line.age});
  if (entries_.size() > kMostEntries) {
    entries_.pop_front();
    ++begin_;
  }
  announce_at_ = now;
  repeat_after_ = kFirstRepeat;
}

wire::CaptionRequest CaptionLog::take(Instant now, const wire::Captions& captions, bool are_posts) {
  wire::CaptionRequest place{.log = captions.log, .next = captions.oldest};
  const auto known = std::ranges::find(senders_, captions.log, &wire::CaptionRequest::log);
  if (known != senders_.end()) {
    place.next = std::max(place.next, known->next);
    senders_.erase(known);
  } else if (senders_.size() == kMostSenders) {
    senders_.erase(senders_.begin());
  }
  for (; place.next >= captions.first && place.next - captions.first < captions.lines.size(); ++place.next) {
    const wire::CaptionLine& line = captions.lines[place.next - captions.first];
    if (!are_posts || !is_overtaken(now, line.id, line.age)) add(now, line);
  }
  for (const wire::CaptionLine& copy : captions.lines) redate(entries_, now, copy);
  return senders_.emplace_back(place);
}

std::vector<wire::CaptionLine> CaptionLog::take_news(Instant now) {
  std::vector<wire::CaptionLine> news;
  for (news_from_ = std::max(news_from_, begin_); news_from_ < end(); ++news_from_)
    news.push_back(line(now, news_from_));
  return news;
}

wire::CaptionLine CaptionLog::line(Instant now, std::uint32_t number) const {
  const Entry& entry = entries_[number - begin_];
  wire::CaptionLine aged = entry.line;
  aged.age = std::min(now - entry.posted_at, kCaptionLife);
  return aged;
}

std::uint32_t CaptionLog::oldest(Instant now) const {
  const auto live =
      std::ranges::find_if(entries_, [&](const Entry& entry) { return now - entry.posted_at < life_; });
  return begin_ + static_cast<std::uint32_t>(live - entries_.begin());
}

wire::Captions CaptionLog::read(Instant now, std::uint32_t from, std::size_t max_bytes) const {
  wire::Captions captions{.log = id_, .oldest = oldest(now), .end = end()};
  captions.first = std::clamp(from, captions.oldest, captions.end);
  std::size_t bytes = wire::write(captions).view().size();
  for (std::uint32_t number = captions.first; number < end(); ++number) {
    wire::CaptionLine next = line(now, number);
    wire::Writer writer;
    wire::CaptionLine::fields(writer, next);
    bytes += writer.view().size();
    // The first always goes, or nothing after it ever could.
    if ((bytes > max_bytes && !captions.lines.empty()) || captions.lines.size() == wire::Captions::kMaxLines)
      break;
    captions.lines.push_back(std::move(next));
  }
  return captions;
}

std::vector<wire::Captions> CaptionLog::answer(Instant now, const wire::CaptionRequest& request) const {
  std::vector<wire::Captions> messages;
  for (std::uint32_t from = request.next; request.log == id_ && messages.size() < kMostInAnswer;) {
    wire::Captions captions = read(now, from);
    if (captions.lines.empty()) break;
    from = captions.first + static_cast<std::uint32_t>(captions.lines.size());
    messages.push_back(std::move(captions));
  }
  return messages;
}

std::optional<wire::Captions> CaptionLog::announce(Instant now) {
  if (now < announce_at_) return std::nullopt;
  wire::Captions captions = read(now, end() - std::min(end(), kAnnouncedLines));
  announce_at_ = captions.lines.empty() ? kNever : now + repeat_after_;
  repeat_after_ = std::min(2 * repeat_after_, kSlowestRepeat);
  return captions.lines.empty() ? std::nullopt : std::optional(std::move(captions));
}

}  // namespace holdfast::inline core
