#include <sys/mman.h>

#include "media/archive/archive_reader.h"
#include "transport/net/descriptor.h"

using namespace holdfast;

namespace {

// No mutation finds a checksum, so this makes sound entries of any content.
Bytes compose(ByteView input) {
  const LectureId lecture{1};
  Bytes file = write_archive_head(lecture);
  std::uint64_t picture = 0;
  for (; input.size() >= 6; input = input.subspan(6)) {
    ArchiveEntry entry{static_cast<EntryKind>(input[0] % 5), 1U + (input[1] % 3U), input[2] * 50ms,
                       ArchiveWallTime{input[3] * 50ms}, Bytes(input[4] % 12U, input[5])};
    if (entry.kind == EntryKind::kFrame && input[0] > 5) {
      const auto kind = static_cast<FrameKind>(input[4] % 6);
      const Frame frame = Frame::seal({.epoch = Epoch{entry.epoch},
                                       .id = frame_id(Term{1U + (input[1] >> 6U)}, input[2]),
                                       .captured = entry.captured,
                                       .kind = kind,
                                       .reference = FrameId{is_key(kind) ? 0U : 1U},
                                       .read_slot = static_cast<std::uint8_t>(input[5] % kSlotCount),
                                       .refresh_slot = static_cast<std::uint8_t>(input[5] >> 5U),
                                       .reference_checksum = kind == FrameKind::kSharedKey ? 0 : picture},
                                      {});
      picture = frame.picture_checksum();
      entry.body.assign(frame.sealed().begin(), frame.sealed().end());
    }
    append_entry(file, lecture, entry);
  }
  return file;
}

void play(ByteView bytes) try {
  const Descriptor file(memfd_create("archive", 0));
  invariant(write(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes), "the file is written");
  ArchiveReader reader({"/proc/self/fd/" + std::to_string(file.get())});
  reader.read_to_end();
  std::map<EntryKind, Duration> next_at;
  while (const std::optional<PlayedEntry> played = reader.next()) {
    invariant(played->at >= next_at[played->kind], "the lecture's clock rises");
    if (played->kind != EntryKind::kCaption) next_at[played->kind] = played->at + 1us;
  }
} catch (const std::runtime_error&) {
  return;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  play({data, size});
  play(compose({data, size}));
  return 0;
}
