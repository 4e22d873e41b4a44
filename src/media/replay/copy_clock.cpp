#include "media/replay/copy_clock.h"

#include <fmt/format.h>

#include <sstream>

#include "media/replay/publish.h"

namespace holdfast::inline media {
namespace {

constexpr Duration kNearlyTheSame = 250ms;
// Of what lies beyond a piece's edge and is not played, such as a deposed leader's last frames.
constexpr Duration kUnplayed = 5s;
constexpr std::int64_t kLatest = std::int64_t{1} << 59;  // so that sums do not overflow

}  // namespace

CopyClock CopyClock::read(const std::filesystem::path& copy) {
  return parse(content_of(copy / kFile));
}

CopyClock CopyClock::parse(const std::string& text) {
  CopyClock clock;
  std::istringstream numbers(text);
  std::uint32_t epoch = 0;
  for (std::int64_t from = 0, shift = 0; numbers >> from >> epoch >> shift;) {
    if (from < 0 || from > kLatest || shift < -kLatest || shift > kLatest) return {};
    clock.pieces_.push_back({Duration(from), epoch, Duration(shift)});
  }
  return clock;
}

CopyClock CopyClock::find(const std::filesystem::path& copy) {
  CopyClock clock = read(copy);
  if (!clock.pieces_.empty()) return clock;
  clock = run_on(copy).first;
  if (clock.pieces_.empty()) throw std::runtime_error("neither its copy nor its archive tells its times");
  clock.store(copy);
  return clock;
}

std::pair<CopyClock, Duration> CopyClock::run_on(const std::filesystem::path& copy) {
  const CopyClock former = read(copy);
  CopyClock clock;
  Duration length{};
  ArchiveReader reader({copy.parent_path()}, CodecId::kAv1);
  reader.read_to_end();
  while (const std::optional<PlayedEntry> entry = reader.next()) {
    if (entry->kind != EntryKind::kCaption) length = std::max(length, clock.follow(*entry, former));
  }
  return {clock, length};
}

Duration CopyClock::sure_until(const std::filesystem::path& copy, ArchiveWallTime agreed) {
  const CopyClock former = read(copy);
  CopyClock clock;
  ArchiveReader reader({copy.parent_path()}, CodecId::kAv1);
  reader.read_to_end();
  while (const std::optional<PlayedEntry> entry = reader.next()) {
    const std::size_t next = clock.pieces_.size();
    const Duration at = clock.follow(*entry, former);
    if (clock.pieces_.size() == next) continue;
    // The archive has been filled since the copy was made.
    if (next < former.pieces_.size() && former.pieces_[next] != clock.pieces_[next])
      return std::min(at, former.pieces_[next].from);
    if (next > 0 && entry->received > agreed) return at;
  }
  return former.end_of(std::max<std::size_t>(clock.pieces_.size(), 1) - 1);
}

Duration CopyClock::follow(const PlayedEntry& entry, const CopyClock& former) {
  if (entry.kind != EntryKind::kCaption &&
      (pieces_.empty() || entry.epoch != pieces_.back().epoch || entry.shift != readers_shift_)) {
    readers_shift_ = entry.shift;
    Piece piece{entry.at, entry.epoch, entry.shift};
    if (pieces_.size() < former.pieces_.size()) {
      const Piece& same = former.pieces_[pieces_.size()];
      if (same.epoch == piece.epoch && abs(same.shift - piece.shift) <= kNearlyTheSame) piece = same;
    }
    pieces_.push_back(piece);
  }
  return pieces_.empty() ? entry.at : std::max(entry.at + pieces_.back().shift - readers_shift_, 0us);
}

void CopyClock::store(const std::filesystem::path& copy) const {
  std::string text;
  for (const Piece& piece : pieces_)
    text += fmt::format("{} {} {}\n", piece.from.count(), piece.epoch, piece.shift.count());
  publish_file(copy / kFile, text);
}

Duration CopyClock::end_of(std::size_t piece) const {
  return piece + 1 < pieces_.size() ? pieces_[piece + 1].from : Duration::max();
}

Cuts CopyClock::cuts_of(const PlayedSpan& span) const {
  Cuts cuts;
  for (std::size_t at = 0; at < pieces_.size(); ++at) {
    const auto& [from, epoch, shift] = pieces_[at];
    if (span.until <= from || span.from >= end_of(at)) continue;
    // All the captions from before the first picture are shown with that.
    const Duration first =
        span.from == 0us && at == 0 ? 0us : (span.from < from ? from - kUnplayed : span.from) - shift;
    const Duration last = (span.until > end_of(at) ? end_of(at) + kUnplayed : span.until) - shift;
    if (first <= last) cuts.insert({epoch, std::max(first, 0us), std::max(last, 0us)});
  }
  return cuts;
}

std::vector<PlayedSpan> CopyClock::spans_of(const Cuts& cuts) const {
  std::vector<PlayedSpan> spans;
  for (std::size_t at = 0; at < pieces_.size(); ++at) {
    const auto& [from, epoch, shift] = pieces_[at];
    for (const Cut& cut : cuts) {
      const PlayedSpan span{std::max(cut.from + shift, from - kNearlyTheSame),
                            std::min(cut.until + shift, end_of(at))};
      if (cut.epoch == epoch && span.from < span.until)
        spans.push_back({std::max(span.from, 0us), span.until});
    }
  }
  return spans;
}

}  // namespace holdfast::inline media
