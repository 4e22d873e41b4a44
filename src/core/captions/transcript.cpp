#include "core/captions/transcript.h"

namespace holdfast::inline core {
namespace {

constexpr std::size_t kMostSenders = 256;

}  // namespace

void Transcript::add(Instant now, const wire::CaptionLine& line) {
  redate(lines_, now, line);
  if (line.text.empty() && struck_.size() < 4 * kMostLines) {
    for (const std::uint64_t id : {line.id, ~line.id}) {
      if (struck_.insert(id).second && numbers_.contains(id)) lines_[numbers_.at(id)].line.text.clear();
    }
  }
  if (lines_.size() == kMostLines || !numbers_.try_emplace(line.id, size()).second) return;
  lines_.push_back({line, now - line.age});
  if (is_struck(line.id)) lines_.back().line.text.clear();
  digest_ += line.id;
}

bool Transcript::strike(Instant now, std::uint64_t line) {
  const bool is_new = !is_struck(line);
  add(now, {.id = ~line});
  return is_new;
}

wire::Captions Transcript::censored(wire::Captions captions) const {
  for (wire::CaptionLine& line : captions.lines) {
    if (is_struck(line.id)) line.text.clear();
  }
  return captions;
}

wire::CaptionLine Transcript::line(Instant now, std::uint32_t number) const {
  wire::CaptionLine aged = lines_[number].line;
  aged.age = std::min<Duration>(now - lines_[number].posted_at, Duration{wire::kMaxMicroseconds});
  return aged;
}

std::optional<wire::TranscriptRequest> Transcript::on_message(Instant now,
                                                              const wire::TranscriptSummary& summary) {
  Sender sender{.log = summary.log};
  if (const auto known = std::ranges::find(senders_, summary.log, &Sender::log); known != senders_.end()) {
    sender = *known;
    senders_.erase(known);
  } else if (senders_.size() == kMostSenders) {
    senders_.erase(senders_.begin());
  }
  sender.count = std::max(sender.count, summary.count);
  if (summary.count == size() && summary.digest == digest_) sender.next = std::max(sender.next, size());
  senders_.push_back(sender);

  const std::optional<wire::TranscriptRequest> request = request_of(sender);
  if (!request || reading_ == sender.log) return request;
  if (now - read_at_ < 2 * kSummaryInterval) return std::nullopt;
  reading_ = sender.log;
  read_at_ = now;
  return request;
}

std::optional<wire::TranscriptRequest> Transcript::on_message(Instant now, const wire::TranscriptPage& page) {
  const auto sender = std::ranges::find(senders_, page.link ^ id_, &Sender::log);
  if (sender == senders_.end()) return std::nullopt;
  for (const wire::CaptionLine& line : page.lines) add(now, line);
  if (page.first <= sender->next)
    sender->next = std::max(sender->next, page.first + static_cast<std::uint32_t>(page.lines.size()));
  if (reading_ != sender->log) return std::nullopt;
  read_at_ = now;
  return page.is_last ? request_of(*sender) : std::nullopt;
}

std::optional<wire::TranscriptRequest> Transcript::request_of(const Sender& sender) const {
  if (sender.next >= sender.count) return std::nullopt;
  return wire::TranscriptRequest{sender.log, sender.next, id_};
}

std::vector<wire::TranscriptPage> Transcript::answer(Instant now, const wire::TranscriptRequest& request,
                                                     std::size_t most_pages, std::size_t page_bytes) const {
  std::vector<wire::TranscriptPage> pages;
  std::size_t bytes = 0;
  for (std::uint32_t number = request.next; request.log == id_ && number < size(); ++number) {
    wire::CaptionLine next = line(now, number);
    wire::Writer written;
    wire::TranscriptPage::line_fields(written, next);
    if (pages.empty() || bytes + written.view().size() > page_bytes ||
        pages.back().lines.size() == wire::Captions::kMaxLines) {
      if (pages.size() == most_pages) break;
      pages.push_back({.link = id_ ^ request.reader, .first = number});
      bytes = wire::write(pages.back()).view().size();
    }
    bytes += written.view().size();
    pages.back().lines.push_back(std::move(next));
  }
  if (!pages.empty()) pages.back().is_last = true;
  return pages;
}

}  // namespace holdfast::inline core
