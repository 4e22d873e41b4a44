#pragma once

#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "core/wire/lecture_id.h"
#include "service/recorder/librarian.h"

namespace holdfast {

// One recorder's folder, with a lecture of which each second is a key that holds its own name.
class OneLibrary : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(root); }

  static ArchiveEntry frame_at(std::uint32_t second, Duration lead = {}, std::uint32_t over = 0,
                               Take take = {}) {
    const std::string name = "<picture " + std::to_string(second) + '>';
    const Frame frame = Frame::seal({.epoch = Epoch{1},
                                     .id = FrameId{second},
                                     .serial = 30 * std::uint64_t{second},
                                     .codec = CodecId::kAv1,
                                     .kind = over == 0 ? FrameKind::kSharedKey : FrameKind::kSpine,
                                     .reference = FrameId{over},
                                     .read_slot = over == 0 ? kNoSlot : std::uint8_t{0},
                                     .refresh_slot = over == 0 ? kNoSlot : std::uint8_t{1},
                                     .marks = {.take = take}},
                                    Bytes(name.begin(), name.end()));
    return {EntryKind::kFrame, 1, second * 1s, date(second * 1s + lead),
            Bytes(frame.sealed().begin(), frame.sealed().end())};
  }
  static ArchiveEntry frame_of(Take take, std::uint32_t second, Duration lead = {}) {
    return frame_at(second, lead, 0, take);
  }
  // A recorder that has heard of a pause after the take of that number.
  [[nodiscard]] Timekeeper paused_after(std::uint32_t take, const RecordingNote& stored = {}) const {
    Timekeeper times(monotonic_now(), date(9s), stored);
    times.follow({}, {.lectures = {{id, {{.changed_at = sys_seconds(take * 1s)}}}}, .pauses = {{id, {{7}}}}},
                 id);
    return times;
  }
  static ArchiveWallTime date(Duration since_start) { return ArchiveWallTime(1000h + since_start); }

  std::shared_ptr<Recording> record(Library& into, const std::vector<ArchiveEntry>& entries) {
    ArchiveWriter(into.folder_of(id), id).write(entries);
    return into.adopt(
        {.lecture = id, .stream = "law", .title = "Torts", .recorders = {1}, .has_ended = true});
  }
  std::shared_ptr<Recording> record() { return record(*library, {frame_at(1), frame_at(2), frame_at(3)}); }

  static std::size_t fetch(Recording& taker, Recording& giver) {
    const std::string summary = giver.summary();
    std::size_t filled = 0;
    for (const std::string& request : taker.requests(summary))
      filled += taker.fill(giver.answer(request), summary);
    return filled;
  }

  void write_copy(std::uint32_t number, int segments, bool is_whole) const {
    const std::filesystem::path copy = library->find(id)->copy_folder(number);
    std::filesystem::create_directories(copy);
    for (const char* name : {"0.m4s", "captions.vtt", "slides.vtt", "caught-up"})
      std::ofstream(copy / name) << 1;
    std::ofstream playlist(copy / "index.m3u8");
    for (int count = 0; count < segments; ++count) playlist << "#EXTINF:3.000,\n0.m4s\n";
    if (is_whole) playlist << "#EXT-X-ENDLIST\n";
  }
  void serve_whole_copy() const {
    const std::shared_ptr<Recording> recording = library->find(id);
    const std::uint32_t number = recording->begin_copy(0)->number;
    write_copy(number, 1, true);
    recording->serve_copy(number, RecordingNote::Copy::kWhole, recording->repairs());
  }

  void restart() {
    library.reset();
    library = std::make_shared<Library>(root / "disk");
  }
  Librarian::Report tidy(double keep_days = 0) const {
    return Librarian(library, "/bin/false", keep_days).tidy({});
  }
  [[nodiscard]] RecordingNote note() const { return library->note_of(id); }
  [[nodiscard]] std::string bytes_on_disk() const {
    std::ostringstream bytes;
    for (const auto& each : std::filesystem::directory_iterator(folder)) {
      if (each.path().extension() == ".hfa") bytes << std::ifstream(each.path()).rdbuf();
    }
    return bytes.str();
  }

  const std::filesystem::path root =
      std::filesystem::temp_directory_path() / ("one-library-" + std::to_string(getpid()));
  const LectureId id = first_lecture_of("law");
  std::shared_ptr<Library> library = std::make_shared<Library>(root / "disk");
  const std::filesystem::path folder = library->folder_of(id);
  Library twin{root / "twin"};
};

}  // namespace holdfast
