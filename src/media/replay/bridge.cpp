#include "media/replay/bridge.h"

#include "media/archive/archive_writer.h"
#include "media/av1/join_key_coder.h"
#include "media/replay/picture_chains.h"

namespace holdfast::inline media {
namespace {

// It loses nothing, so the frames that follow decode over it as they did over the one that it stands for.
std::optional<Frame> checkpoint_of(const Frame& frame, const PictureChains& chains) {
  auto shown = chains.picture();
  if (!shown) return std::nullopt;
  const std::optional<Bytes> key = JoinKeyCoder().encode(
      {.decoded = {0, std::make_shared<Picture>(std::move(shown->first))}, .stream_size = shown->second});
  if (!key) return std::nullopt;
  FrameHeader header = frame.header();
  header.kind = FrameKind::kCheckpoint;
  header.level = 0;
  header.reference = {};
  header.read_slot = header.refresh_slot = kNoSlot;
  header.reference_checksum = frame.picture_checksum();
  return Frame::seal(header, *key);
}

}  // namespace

void bridge_cuts(const std::filesystem::path& archive, const Cuts& cuts) {
  PictureChains chains;
  ArchiveReader reader({archive}, CodecId::kAv1);
  reader.mark_cuts(cuts);
  reader.on_spare_checkpoint([&](const Frame& checkpoint) { chains.shorten(checkpoint); });
  reader.read_to_end();
  std::vector<ArchiveEntry> added;
  Slots<std::uint64_t> left;  // what a decoder will hold
  while (const std::optional<PlayedEntry> entry = reader.next()) {
    chains.add(*entry);
    if (entry->is_cut && entry->kind != EntryKind::kStandIn)
      added.push_back({EntryKind::kStandIn, entry->epoch, entry->captured, entry->received});
    if (entry->is_cut || !entry->frame) continue;
    const FrameHeader& header = entry->frame->header();
    if (is_key(header.kind) || left[header.read_slot] == header.reference_checksum) {
      left.store(header.kind, header.refresh_slot, entry->frame->picture_checksum());
    } else if (const auto checkpoint = checkpoint_of(*entry->frame, chains)) {
      chains.shorten(*checkpoint);
      left.store(FrameKind::kCheckpoint, kNoSlot, checkpoint->picture_checksum());
      added.push_back({EntryKind::kFrame, entry->epoch, entry->captured, entry->received,
                       Bytes(checkpoint->sealed().begin(), checkpoint->sealed().end())});
    }
  }
  if (added.empty()) return;
  ArchiveWriter writer(archive, reader.files().lecture());
  writer.write(added);
  writer.sync();
}

}  // namespace holdfast::inline media
