#include "media/archive/archive_reader.h"

#include <algorithm>

namespace holdfast::inline media {
namespace {

// A key that mends the line has to be coded first.
constexpr Duration kHopelessAfter = 6s;
constexpr Duration kEpochBreak = 3s;
// With neither picture nor sound for longer, the lecture's clock goes on by only a short one.
constexpr Duration kLongestPause = 10s;
constexpr Duration kShortPause = 1s;

}  // namespace

void ArchiveReader::follow(Instant now) {
  take_in(now);
  now_ = now;
}

void ArchiveReader::read_to_end() {
  take_in(kLongAgo);
  now_ = kNever;
}

void ArchiveReader::take_in(Instant now) {
  files_.scan([&](ArchiveEntry entry, EntryPlace place) {
    const std::optional<ArchiveWallTime> date =
        date_of_ ? date_of_(files_.copy_of(place), entry) : entry.received;
    if (!date) return;
    const std::uint64_t identity = entry.identity();
    std::uint64_t turn = 0;
    bool is_a_copy = false;
    if (entry.kind == EntryKind::kFrame) {
      const std::optional<Frame> frame = Frame::verify(std::move(entry.body));
      if (!frame) return;
      turn = raw(frame->header().id);
      is_a_copy = is_copy(frame->header().kind);
    } else if (entry.kind == EntryKind::kCaption) {
      // A restarted recorder may have filed it again, under a later epoch.
      if (!captions_.insert(identity).second || is_cut(cuts_, entry.kind, entry.epoch, entry.captured))
        return;
      turn = captions_.size();
    } else if (entry.kind != EntryKind::kSound && entry.kind != EntryKind::kStandIn) {
      return;
    }
    epochs_[entry.epoch].try_emplace({entry.captured, entry.kind, turn, is_a_copy, identity},
                                     Waiting{place, *date, now});
  });
}

// The sides of a split may each have an epoch. It stays with one for as long as that goes on, and plays only
// the captions of one that was over by then.
ArchiveReader::Queue* ArchiveReader::choose_epoch() {
  std::erase_if(epochs_, [](const auto& each) { return each.second.empty(); });
  const auto own = epochs_.find(line_.epoch);
  if (own != epochs_.end() && std::get<SourceTime>(own->second.begin()->first) < line_.captured + kEpochBreak)
    return &own->second;
  // A caption may be from long before the epoch that it is filed under.
  const auto start_of = [](const Queue& queue) {
    const auto found = std::ranges::find_if(
        queue, [](const auto& each) { return std::get<EntryKind>(each.first) != EntryKind::kCaption; });
    return (found == queue.end() ? queue.begin() : found)->second.received;
  };
  Queue* first = nullptr;
  for (auto& [epoch, queue] : epochs_) {
    if (epoch != line_.epoch && queue.rbegin()->second.received + kEpochBreak < received_) {
      std::erase_if(queue,
                    [](const auto& each) { return std::get<EntryKind>(each.first) != EntryKind::kCaption; });
    }
    if (!queue.empty() && (first == nullptr || start_of(queue) < start_of(*first))) first = &queue;
  }
  return first;
}

bool ArchiveReader::lacks_reference(const FrameHeader& header) const {
  return !is_key(header.kind) && line_.slots[header.read_slot] != header.reference_checksum;
}

bool ArchiveReader::is_next(const Frame& frame) const {
  const FrameHeader& header = frame.header();
  const FrameHeader& last = line_.frame;
  if (header.epoch != last.epoch) return true;
  if (!is_key(header.kind)) return header.id > last.id;
  // A merge key is coded beside the stream, so it may be of an earlier capture. And the leader that is left
  // after a split may have the lower term.
  return header.id != last.id &&
         header.captured > last.captured - (header.id > last.id ? kHopelessAfter : 0s);
}

std::optional<PlayedEntry> ArchiveReader::next() {
  while (Queue* queue = choose_epoch()) {
    const Waiting waiting = queue->begin()->second;
    if (waiting.found_at + kSettledAfter > now_) break;
    std::optional<ArchiveEntry> entry = files_.load(waiting.place);
    if (entry &&
        (entry->kind == EntryKind::kBlank || (entry->kind == EntryKind::kSound && is_of_other_codec_)))
      entry.reset();
    std::optional<Frame> frame;
    if (entry && entry->kind == EntryKind::kFrame) {
      frame = Frame::verify(std::move(entry->body));
      if (frame && codec_) is_of_other_codec_ = frame->header().codec != *codec_;
      const bool is_wanted = frame && !is_of_other_codec_ && is_next(*frame);
      const bool is_stranded = is_wanted && lacks_reference(frame->header());
      if (is_stranded && waiting.found_at + kHopelessAfter > now_) break;
      if (frame && !is_wanted && is_copy(frame->header().kind) && take_spare_) take_spare_(*frame);
      if (!is_wanted || is_stranded) entry.reset();
    }
    queue->erase(queue->begin());
    if (!entry) continue;
    entry->received = waiting.received;
    if (std::optional<PlayedEntry> played = play(*std::move(entry), std::move(frame))) return played;
  }
  return std::nullopt;
}

std::optional<PlayedEntry> ArchiveReader::play(ArchiveEntry entry, std::optional<Frame> frame) {
  PlayedEntry played{.kind = entry.kind,
                     .at = end_,
                     .received = entry.received,
                     .epoch = entry.epoch,
                     .captured = entry.captured};
  if (entry.kind == EntryKind::kCaption) {
    if (entry.epoch == line_.epoch && line_.shift)
      played.at = std::clamp(entry.captured + *line_.shift, 0us, end_ + kShortPause);
    played.caption = entry.caption_text();
    return played;
  }
  if (entry.epoch != line_.epoch || !line_.shift)
    line_ = {.epoch = entry.epoch, .shift = end_ - entry.captured};
  if (entry.captured + *line_.shift > end_ + kLongestPause) line_.shift = end_ + kShortPause - entry.captured;
  played.shift = *line_.shift;
  played.at = entry.captured + played.shift;
  played.is_cut = entry.kind == EntryKind::kStandIn || is_cut(cuts_, entry.kind, entry.epoch, entry.captured);
  if (frame) {
    played.is_behind = entry.captured < line_.pictured;
    line_.pictured = std::max(line_.pictured, entry.captured);
    line_.frame = frame->header();
    line_.slots.store(line_.frame.kind, line_.frame.refresh_slot, frame->picture_checksum());
    played.at = frame_at_ = std::max(played.at, frame_at_ + 1us);
    played.frame = std::move(frame);
  } else if (entry.kind == EntryKind::kSound) {
    const std::int64_t number = entry.captured / kAudioPacketTime;
    if (number <= line_.sound || played.at <= sound_at_) return std::nullopt;
    line_.sound = number;
    sound_at_ = played.at;
    played.opus = std::move(entry.body);
  }
  line_.captured = std::max(line_.captured, entry.captured);
  received_ = std::max(received_, entry.received);
  end_ = std::max(played.at + kAudioPacketTime, end_);
  return played;
}

}  // namespace holdfast::inline media
