#include <gmock/gmock.h>

#include <cmath>

#include "lab/trial/process.h"
#include "media/archive/archive_writer.h"
#include "media/av1/aom_encoder.h"
#include "media/input/opus_packer.h"
#include "media/replay/bridge.h"
#include "media/replay/export.h"
#include "media/replay/publish.h"
#include "media/replay/replay_copy.h"

namespace holdfast {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr std::uint32_t kEpoch = 7;
constexpr Duration kBegan = 100s;  // on its epoch's clock

// Half a minute with a tone. Every 2 s brings a slide, whose shade tells its time. Each frame is a change of
// the one before, but each 25th of the 25th before. There is a checkpoint at 5 s.
class CutLecture : public testing::Test {
 protected:
  CutLecture() {
    AomEncoder encoder({320, 180});
    Slots<HeldPicture> slots;
    for (int number = 0; number < 150; ++number) {
      const bool is_anchor = number % 25 == 0;
      FrameHeader header{.epoch = Epoch{kEpoch},
                         .id = frame_id(Term{8}, 1 + number),
                         .captured = kBegan + (number * 200ms),
                         .codec = CodecId::kAv1,
                         .kind = FrameKind::kSharedKey};
      if (number > 0) {
        header.kind = is_anchor ? FrameKind::kAnchor : FrameKind::kSpine;
        header.read_slot = is_anchor || number % 25 == 1 ? 1 : 0;
        header.refresh_slot = is_anchor ? 1 : 0;
        header.reference = slots[header.read_slot].id;
        header.reference_checksum = slots[header.read_slot].checksum;
      }
      const Frame frame = Frame::seal(header, encoder.encode(slide_at(number),
                                                             {.kind = header.kind,
                                                              .read_slot = header.read_slot,
                                                              .refresh_slot = header.refresh_slot},
                                                             {20, kFastestSpeed}));
      slots.store(header.kind, header.refresh_slot, {header.id, frame.picture_checksum()});
      add(EntryKind::kFrame, header.captured, frame.sealed());
      if (number != 25) continue;
      const Bytes key = AomEncoder(encoder.size())
                            .encode(Picture(encoder.reconstruction()), {.kind = FrameKind::kSharedKey},
                                    {kLosslessQuantizer, kFastestSpeed});
      add(EntryKind::kFrame, header.captured,
          Frame::seal({.epoch = header.epoch,
                       .id = header.id,
                       .captured = header.captured,
                       .codec = header.codec,
                       .kind = FrameKind::kCheckpoint,
                       .reference_checksum = frame.picture_checksum()},
                      key)
              .sealed());
    }
    OpusPacker packer;
    std::vector<float> samples(kPacketSamples);
    for (int n = 0; n < kPacketSamples; ++n) samples[n] = 0.5 * std::sin(n * M_PI / 24);
    for (Duration at = kBegan; at < kBegan + 30s; at += kAudioPacketTime) {
      for (const AudioPacket& packet : packer.pack(samples, Instant{at}))
        add(EntryKind::kSound, at, packet.opus);
    }
    add(EntryKind::kCaption, kBegan + 2s, caption_body(1, "Before."));
    add(EntryKind::kCaption, kBegan + 11s, caption_body(2, "Private."));
    add(EntryKind::kCaption, kBegan + 25s, caption_body(3, "Private, and typed late."));
    add(EntryKind::kCaption, kBegan + 28s, caption_body(4, "After."));
    ArchiveWriter(archive, LectureId{1}).write(entries);
  }
  ~CutLecture() override { fs::remove_all(root); }

  static Picture slide_at(int number) {
    Picture picture(PictureSize{320, 180});
    std::fill_n(picture.row(0, 0), picture.bytes().size(), 128);
    std::fill_n(picture.row(0, 0), 320 * 180, 20 + (number / 10 * 12));
    // So that each frame adds to its reference, and each slide is found.
    std::fill_n(picture.row(0, 60 + (number / 10 % 2 * 60)), 320 * 50, 235);
    std::fill_n(picture.row(0, 40) + number, 8, 200);
    return picture;
  }
  void add(EntryKind kind, Duration at, ByteView body) {
    entries.push_back({kind, kEpoch, at, ArchiveWallTime{at}, Bytes(body.begin(), body.end())});
  }

  fs::path make_copy(const std::string& name, const Cuts& its_cuts = {}, const fs::path& former = {},
                     Duration until = 1h) {
    ArchiveReader reader({archive});
    ReplayCopy copy(archive / name, former);
    reader.mark_cuts(its_cuts);
    reader.on_spare_checkpoint([&](const Frame& checkpoint) { copy.add_spare_checkpoint(checkpoint); });
    reader.read_to_end();
    for (std::optional<PlayedEntry> entry; (entry = reader.next());) {
      if (entry->at > until) return archive / name;
      copy.add(*entry);
    }
    copy.finish();
    return archive / name;
  }

  // The times of the slides that FFmpeg finds in it, in seconds.
  std::set<int> slides_in(const std::string& input) {
    run("-i " + input + " -vf crop=2:2:0:0,format=yuv420p -fps_mode passthrough -f rawvideo out");
    const std::string pixels = content_of(root / "out");
    std::set<int> slides;
    for (std::size_t at = 0; at < pixels.size(); at += 6)
      slides.insert(2 * static_cast<int>(std::lround((static_cast<std::uint8_t>(pixels[at]) - 20) / 12.0)));
    return slides;
  }
  std::string run(const std::string& arguments) {
    const std::string line = "cd " + root.string() + " && ffmpeg -y -nostdin " + arguments + " >said 2>&1";
    EXPECT_EQ(Process({.program = "/bin/sh", .arguments = {"-c", line}}).wait(120s).value().exit_code, 0)
        << content_of(root / "said");
    return content_of(root / "said");
  }
  static std::string joined(const fs::path& copy) {
    std::string input = "'concat:" + (copy / "init-0.mp4").string();
    for (const auto& each : CopyPlaylist::read(copy).segments) {
      if (fs::exists(copy / each.name)) input += '|' + (copy / each.name).string();
    }
    return input + "'";
  }
  std::map<Duration, Picture> pictures() {
    ArchiveReader reader({archive});
    reader.read_to_end();
    Dav1dDecoder decoder;
    std::map<Duration, Picture> all;
    while (const std::optional<PlayedEntry> entry = reader.next()) {
      if (entry->frame) all.emplace(entry->at, decoder.decode(entry->frame->payload()).value());
    }
    return all;
  }

  const fs::path root = fs::temp_directory_path() / ("cut-test-" + std::to_string(getpid()));
  const fs::path archive = root / "archive";
  const Cuts cuts{{kEpoch, kBegan + 10s, kBegan + 22s}};
  std::vector<ArchiveEntry> entries;
};

TEST_F(CutLecture, ACopyGoesOnFromAnothersLastSegmentWithNoSeam) {
  const fs::path whole = make_copy("whole");
  const fs::path begun = make_copy("begun", {}, {}, 20s);
  const fs::path resumed = make_copy("resumed", {}, begun);
  for (const char* name : {"index.m3u8", "slides.vtt", "captions.vtt"})
    EXPECT_EQ(content_of(resumed / name), content_of(whole / name));
  EXPECT_TRUE(fs::equivalent(resumed / "5.m4s", begun / "5.m4s"));
  EXPECT_TRUE(is_copy_whole(resumed));
  const auto packets = [&](const fs::path& copy) {
    run("-copyts -i " + joined(copy) + " -map 0:a -c copy -f framecrc sound -map 0:v -f framecrc picture");
    std::istringstream lines(content_of(root / "sound"));
    std::string times;
    for (std::string line; std::getline(lines, line);) times += line.substr(0, 36) + '\n';
    return times + content_of(root / "picture");
  };
  EXPECT_EQ(packets(resumed), packets(whole));
  EXPECT_THAT(run("-i " + joined(resumed) + " -ss 1 -t 28 -af silencedetect=n=0.1:d=0.005 -f null -"),
              Not(HasSubstr("silence_end: 1")));
}

TEST_F(CutLecture, NoSegmentIsTakenOverThatIsDamagedOrLacksWhatHasBeenFilledIn) {
  const fs::path damaged = make_copy("damaged");
  std::ofstream(damaged / "4.m4s", std::ios::app) << 'x';
  const fs::path mended = make_copy("mended", {}, damaged);
  EXPECT_TRUE(fs::equivalent(mended / "3.m4s", damaged / "3.m4s"));
  EXPECT_FALSE(fs::equivalent(mended / "4.m4s", damaged / "4.m4s"));
  for (const EntryKind lost : {EntryKind::kFrame, EntryKind::kSound}) {
    fs::remove_all(archive);
    std::vector<ArchiveEntry> most = entries;
    std::erase_if(most, [&](const ArchiveEntry& each) {
      return each.kind == lost && (each.captured - kBegan) / 1s == 7;
    });
    ArchiveWriter(archive, LectureId{1}).write(most);
    const fs::path holed = make_copy("holed");
    ArchiveWriter(archive, LectureId{1}).write(entries);
    const fs::path filled = make_copy("filled", {}, holed);
    EXPECT_TRUE(fs::equivalent(filled / "1.m4s", holed / "1.m4s"));
    EXPECT_FALSE(fs::equivalent(filled / "2.m4s", holed / "2.m4s"));
  }
}

TEST_F(CutLecture, ACopyThatEndedEarlyGoesOnWithNothingTwice) {
  const std::string whole = content_of(make_copy("whole") / "index.m3u8");
  for (const bool has_ended : {true, false}) {
    fs::remove_all(archive);
    std::vector<ArchiveEntry> begun = entries;
    std::erase_if(begun, [](const ArchiveEntry& each) { return each.captured >= kBegan + 16s; });
    ArchiveWriter(archive, LectureId{1}).write(begun);
    const fs::path early = make_copy("early");
    // As if a change of size, which is no longer there, had ended that segment.
    CopyPlaylist playlist = CopyPlaylist::read(early);
    playlist.has_ended = has_ended;
    playlist.store(early);
    ArchiveWriter(archive, LectureId{1}).write(entries);
    const fs::path later = make_copy("later", {}, early);
    EXPECT_EQ(content_of(later / "index.m3u8") == whole, has_ended);
    run("-i " + joined(later) + " -map 0:a -c copy -f framecrc sound");
    EXPECT_NEAR(std::ranges::count(content_of(root / "sound"), '\n'), 30 * 48000 / 1024.0, 15);
  }
}

TEST_F(CutLecture, AFewMorePacketsAtTheStartCostNoSegment) {
  const fs::path first = make_copy("first");
  const ArchiveEntry& sound = *std::ranges::find(entries, EntryKind::kSound, &ArchiveEntry::kind);
  ArchiveWriter(archive, LectureId{1})
      .write(std::vector{ArchiveEntry{sound.kind, kEpoch, kBegan - 100ms, sound.received, sound.body}});
  EXPECT_TRUE(fs::equivalent(make_copy("second", {}, first) / "8.m4s", first / "8.m4s"));
}

TEST_F(CutLecture, LeavesACopyAtOnceAndThenToTheFrame) {
  const fs::path copy = make_copy("copy");
  EXPECT_EQ(CopyClock::read(copy).cuts_of({10s, 22s}), cuts);
  const std::size_t thumbnails = read_webvtt(content_of(copy / "slides.vtt")).size();
  ASSERT_GT(thumbnails, 10U);
  fs::remove(copy / "clock");  // as in one of release 0.7.0
  cut_copy(copy, cuts);
  EXPECT_THAT(slides_in(joined(copy)), ElementsAre(0, 2, 4, 6, 8, 24, 26, 28));
  EXPECT_THAT(skips_in_copy(copy, cuts), ElementsAre(testing::FieldsAre(9s, 24s)));
  EXPECT_EQ(seconds_of_copy(copy), 30);
  const fs::path again = make_copy("again", cuts, copy);
  EXPECT_THAT(slides_in(joined(again)), ElementsAre(0, 2, 4, 6, 8, 22, 24, 26, 28));
  EXPECT_THAT(skips_in_copy(again, cuts), ElementsAre(testing::FieldsAre(10s, 22s)));
  EXPECT_THAT(run("-i " + joined(again) + " -af silencedetect=n=0.1:d=1 -f null -"),
              testing::ContainsRegex("silence_duration: (11\\.9|12)"));
  EXPECT_THAT(content_of(again / "captions.vtt"), HasSubstr("After."));
  for (const fs::path& each : {copy, again}) {
    EXPECT_THAT(content_of(each / "captions.vtt"), AllOf(HasSubstr("Before."), Not(HasSubstr("Private"))));
    for (const fs::directory_entry& file : fs::directory_iterator(each)) {
      if (file.path().extension() != ".jpg") continue;
      const int slide = *slides_in(file.path()).begin();
      EXPECT_TRUE(slide < 10 || slide >= 22) << file;
    }
    for (const Cue& cue : read_webvtt(content_of(each / "slides.vtt")))
      EXPECT_TRUE(cue.from < 10s || cue.from >= 22s);
  }
}

TEST_F(CutLecture, BeyondTheCopysEndGoesByTheArchive) {
  const fs::path begun = make_copy("begun", {}, {}, 10s);
  const ArchiveEntry& sound = *std::ranges::find(entries, EntryKind::kSound, &ArchiveEntry::kind);
  ArchiveWriter(archive, LectureId{1})
      .write(std::vector{ArchiveEntry{sound.kind, 8, 50s, ArchiveWallTime(1h), sound.body}});
  const auto [clock, length] = CopyClock::run_on(begun);
  EXPECT_EQ(length, 30s);
  EXPECT_THAT(clock.cuts_of({20s, 31s}), testing::Contains(testing::Field(&Cut::epoch, 8)));
}

TEST_F(CutLecture, AnExportHasNoneOfItsTime) {
  export_mp4({archive}, root / "cut.mp4", {}, cuts);
  EXPECT_THAT(slides_in("cut.mp4"), ElementsAre(0, 2, 4, 6, 8, 22, 24, 26, 28));
  EXPECT_THAT(content_of(root / "said"), testing::ContainsRegex("time=00:00:(17\\.[89]|18\\.0)"));
  EXPECT_THAT(content_of(root / "cut.vtt"), AllOf(HasSubstr("00:00:16.000 --> "), Not(HasSubstr("Private"))));
}

TEST_F(CutLecture, ABridgedArchiveHasEveryOtherPictureAsItWasOnceTheCutIsBlanked) {
  std::map<Duration, Picture> expected = pictures();
  std::erase_if(expected, [](const auto& each) { return each.first >= 10s && each.first < 22s; });
  bridge_cuts(archive, cuts);
  ArchiveFiles files({archive});
  std::vector<EntryPlace> places;
  files.scan([&](const ArchiveEntry& entry, EntryPlace place) {
    if (is_cut(cuts, entry.kind, entry.epoch, entry.captured)) places.push_back(place);
  });
  files.blank(places);
  EXPECT_TRUE(pictures() == expected);
  EXPECT_EQ(seconds_of_copy(make_copy("copy")), 30);
}

TEST(CopyClock, CutsEachEpochThatASpanCrosses) {
  CopyClock clock;
  clock.follow({.kind = EntryKind::kSound, .at = 0s, .epoch = 1, .shift = -50s}, {});
  clock.follow({.kind = EntryKind::kSound, .at = 20s, .epoch = 2, .shift = 10s}, {});
  const Cuts cuts = clock.cuts_of({15s, 25s});
  EXPECT_EQ(cuts, (Cuts{{1, 65s, 75s}, {2, 5s, 15s}}));
  EXPECT_EQ(clock.spans_of(cuts).front().from, 15s);
  EXPECT_EQ(clock.spans_of(cuts).back().until, 25s);
  EXPECT_EQ(clock.cuts_of({0s, 1s}), (Cuts{{1, 0s, 51s}})) << "earlier captions are shown at its start";
}

}  // namespace
}  // namespace holdfast
