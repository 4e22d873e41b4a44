#include "media/replay/export.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cstring>

#include "media/archive/archive_writer.h"
#include "media/replay/cues.h"
#include "media/replay/mp4_writer.h"
#include "media/replay/publish.h"
#include "transport/net/descriptor.h"

namespace holdfast::inline media {
namespace {

namespace fs = std::filesystem;

constexpr ReplayTime kKeySpacingOfAnExport = 10s;

struct Contents {
  PictureSize largest;
  TimedTexts captions;
  std::uint64_t damaged_bytes = 0;
};

struct Original {
  // Gives the number of damaged bytes.
  std::uint64_t read_all(const std::function<void(const PlayedEntry&)>& take) const {
    ArchiveReader reader(archive, CodecId::kAv1, date_of);
    reader.mark_cuts(cuts);
    reader.read_to_end();
    Duration newest{};
    Duration cut_out{};
    while (std::optional<PlayedEntry> entry = reader.next()) {
      if (entry->is_cut) cut_out += std::max(entry->at - newest, 0us);
      if (entry->kind != EntryKind::kCaption) newest = std::max(newest, entry->at);
      entry->at = std::max(entry->at - cut_out, 0us);
      take(*entry);
    }
    return reader.files().damaged_bytes();
  }

  const std::vector<fs::path>& archive;
  const CommonDate& date_of;
  const Cuts& cuts;
};

Contents survey(const Original& original) {
  Contents contents;
  Dav1dDecoder decoder;
  contents.damaged_bytes = original.read_all([&](const PlayedEntry& entry) {
    if (entry.kind == EntryKind::kCaption)
      contents.captions.emplace(std::chrono::floor<ReplayTime>(entry.at), entry.caption);
    if (!entry.frame || !is_key(entry.frame->header().kind)) return;
    if (decoder.show(entry.frame->payload())) {
      contents.largest = std::ranges::max(contents.largest, decoder.stream_size(), {},
                                          [](PictureSize size) { return size.width * size.height; });
    }
  });
  if (contents.largest == PictureSize{}) throw NoRealPictures();
  return contents;
}

// FFmpeg's encoder is needed only for the track's description.
PacketCoder open_timed_text() {
  return {"mov_text", {}, [](AVCodecContext& context) {
            context.time_base = {1, ReplayTime::period::den};
            context.subtitle_header = reinterpret_cast<std::uint8_t*>(av_strdup("[Script Info]\n"));
          }};
}

// A sample of timed text is the line's length and its bytes.
Packets timed_text(const TimedTexts& captions) {
  Packets packets;
  for (const Cue& cue : cues_of(captions)) {
    AVPacket& packet = *packets.emplace_back(av_packet_alloc());
    require_success(av_new_packet(&packet, 2 + static_cast<int>(cue.text.size())), "cannot keep a caption");
    packet.data[0] = cue.text.size() >> 8;
    packet.data[1] = cue.text.size();
    std::ranges::copy(cue.text, packet.data + 2);
    packet.pts = packet.dts = cue.from.count();
    packet.duration = (cue.until - cue.from).count();
  }
  return packets;
}

void write_mp4(const Original& original, const Contents& contents, const fs::path& path) {
  const PacketCoder text = open_timed_text();
  std::optional<Mp4Writer> writer;
  Transcoder transcoder({.clip_length = kKeySpacingOfAnExport, .size = contents.largest}, [&](Clip clip) {
    if (!writer && !contents.captions.empty())
      clip.tracks.push_back({text.context(), timed_text(contents.captions)});
    if (!writer) writer.emplace(path, clip, "faststart");
    writer->write(clip);
  });
  original.read_all([&](const PlayedEntry& entry) { transcoder.add(entry); });
  transcoder.finish();
  writer->finish();
}

}  // namespace

std::vector<std::string> export_mp4(const std::vector<fs::path>& archive, const fs::path& output,
                                    const CommonDate& date_of, const Cuts& cuts) {
  if (output.extension() != ".mp4") throw std::runtime_error("the name of the output must end in .mp4");
  const fs::path captions = fs::path(output).replace_extension(".vtt");
  const fs::path draft = output.string() + ".draft";
  // The same export may be started twice.
  const Descriptor claim(check_system(::open(draft.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666),
                                      "cannot write " + output.string()));
  if (::flock(claim.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
    throw std::runtime_error("another export is writing " + output.string());
  Contents contents;
  try {
    for (const fs::path& path : {output, captions})
      if (fs::exists(path)) throw std::runtime_error(path.string() + " exists, and nothing is overwritten");
    contents = survey({archive, date_of, cuts});
    write_mp4({archive, date_of, cuts}, contents, draft);
  } catch (const std::exception&) {
    fs::remove(draft);
    throw;
  }
  if (!contents.captions.empty()) publish_file(captions, write_webvtt(contents.captions));
  fs::rename(draft, output);
  std::vector<std::string> doubts;
  if (std::ranges::none_of(archive, has_archive_ended))
    doubts.emplace_back("this archive has no mark of the lecture's end, so the export may stop early");
  if (contents.damaged_bytes > 0) {
    doubts.push_back(std::to_string(contents.damaged_bytes) +
                     " bytes of this archive are damaged, so the export may have a hole");
  }
  return doubts;
}

}  // namespace holdfast::inline media
