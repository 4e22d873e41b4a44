#include <gmock/gmock.h>
#include <sys/file.h>

#include <cmath>
#include <fstream>
#include <sstream>

#include "kits/av1_kit/pictures.h"
#include "lab/trial/process.h"
#include "media/archive/archive_writer.h"
#include "media/av1/aom_encoder.h"
#include "media/input/opus_packer.h"
#include "media/replay/export.h"
#include "media/replay/replay_copy.h"

namespace holdfast {
namespace {

namespace fs = std::filesystem;
using testing::DoubleNear;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr PictureSize kSmall{320, 180};
constexpr PictureSize kLarge{640, 360};

Picture flat(PictureSize size, std::uint8_t level) {
  Picture picture(size);
  std::fill_n(picture.row(0, 0), picture.bytes().size(), 128);
  std::fill_n(picture.row(0, 0), size.width * size.height, level);
  return picture;
}

std::string text_of(const fs::path& path) {
  return (std::ostringstream() << std::ifstream(path).rdbuf()).str();
}

// Twelve seconds that are dark and silent, but for a flash and a beep from 2, 7 and 10 s. The picture grows
// at 5 s, no sound is sent from 8 to 9 s, and no frame from 2.5 to 4 s.
class Replay : public testing::Test {
 protected:
  Replay() {
    std::vector<ArchiveEntry> entries;
    const auto add = [&](EntryKind kind, Duration at, ByteView body) {
      entries.push_back({kind, 7, at, ArchiveWallTime{at}, Bytes(body.begin(), body.end())});
    };
    const auto is_lit = [](Duration at) {
      return (at / 1s == 2 || at / 1s == 7 || at / 1s == 10) && at % 1s < 400ms;
    };
    std::array<AomEncoder, 2> encoders{AomEncoder(kSmall), AomEncoder(kLarge)};
    for (Duration at{}; at < 12s; at += 200ms) {
      if (at > 2500ms && at < 4s) continue;
      AomEncoder& encoder = encoders[at < 5s ? 0 : 1];
      const FrameHeader header{.epoch = Epoch{7},
                               .id = frame_id(Term{8}, 1 + (at / 200ms)),
                               .captured = at,
                               .codec = CodecId::kAv1,
                               .kind = FrameKind::kSharedKey};
      const Bytes key = encoder.encode(flat(encoder.size(), is_lit(at) ? 235 : 16), {.kind = header.kind},
                                       {20, kFastestSpeed});
      add(EntryKind::kFrame, at, Frame::seal(header, key).sealed());
    }
    OpusPacker packer;
    std::vector<float> samples(kPacketSamples);
    for (Duration at{}; at < 12s; at += kAudioPacketTime) {
      for (int n = 0; n < kPacketSamples; ++n) samples[n] = is_lit(at) ? 0.5 * std::sin(n * M_PI / 24) : 0;
      for (const AudioPacket& packet : packer.pack(samples, Instant{at}))
        if (at / 1s != 8) add(EntryKind::kSound, at, packet.opus);
    }
    add(EntryKind::kCaption, 1s, caption_body(1, "a < b && c --> d"));
    add(EntryKind::kCaption, 7s, caption_body(2, "Grüße"));
    ArchiveWriter(archive, LectureId{1}).write(entries);
  }
  ~Replay() override { fs::remove_all(root); }

  void copy_until(Duration until) {
    ArchiveReader reader({archive});
    reader.read_to_end();
    ReplayCopy made(copy);
    while (const std::optional<PlayedEntry> entry = reader.next()) {
      if (entry->at > until) return;
      made.add(*entry);
    }
    made.finish();
  }

  // The numbers after `label` in what FFmpeg prints.
  std::vector<double> measure(const std::string& arguments, const std::string& label) {
    const std::string line = "cd " + root.string() + " && ffmpeg -nostdin " + arguments + " >said 2>&1";
    EXPECT_EQ(Process({.program = "/bin/sh", .arguments = {"-c", line}}).wait(120s).value().exit_code, 0);
    const std::string said = text_of(root / "said");
    std::vector<double> numbers;
    for (std::size_t at = said.find(label); at != std::string::npos; at = said.find(label, at + 1))
      numbers.push_back(std::stod(said.substr(at + label.size())));
    std::erase_if(numbers, [](double seconds) { return seconds > 11; });
    return numbers;
  }
  std::vector<double> flashes(const std::string& input) {
    return measure("-copyts -i " + input + " -vf blackdetect=d=0.1 -f null -", "black_end:");
  }
  std::vector<double> beeps(const std::string& input) {
    return measure("-copyts -i " + input + " -af silencedetect=n=0.1:d=0.1 -f null -", "silence_end: ");
  }

  const fs::path root = fs::temp_directory_path() / ("replay-test-" + std::to_string(getpid()));
  const fs::path archive = root / "archive";
  const fs::path copy = root / "copy";
};

auto about(double seconds) {
  return DoubleNear(seconds, 0.025);
}

TEST_F(Replay, AnExportKeepsPictureSoundAndCaptionsInStepThroughHolesAndAChangeOfSize) {
  export_mp4({archive}, root / "week 1: forces.mp4");
  const std::string input = "'file:week 1: forces.mp4'";
  EXPECT_THAT(flashes(input), ElementsAre(about(2), about(7), about(10)));
  EXPECT_THAT(beeps(input), ElementsAre(about(2), about(7), about(10)));
  measure("-i " + input + " -f webvtt -", "none");
  const std::string said = text_of(root / "said");
  EXPECT_THAT(said, HasSubstr("640x360"));
  EXPECT_THAT(said, HasSubstr("00:07.000 --> 00:10.350\nGrüße"));
  EXPECT_THAT(text_of(root / "week 1: forces.vtt"), HasSubstr("\na &lt; b &amp;&amp; c --&gt; d\n"));
}

TEST_F(Replay, AnExportOverwritesNothingAndLeavesNothingIfItFails) {
  std::ofstream(root / "old.mp4") << "old";
  EXPECT_THAT([&] { export_mp4({archive}, root / "old.mp4"); },
              ThrowsMessage<std::exception>(HasSubstr("exists")));
  EXPECT_EQ(text_of(root / "old.mp4"), "old");
  fs::create_directory(copy);
  EXPECT_THROW(export_mp4({copy}, copy / "none.mp4"), std::exception);
  EXPECT_TRUE(fs::is_empty(copy));
  EXPECT_THAT([&] { export_mp4({archive}, root / "no/folder.mp4"); },
              ThrowsMessage<std::exception>(HasSubstr("cannot write")));
}

// It would be at a time at which no cut of its capture looks for it.
TEST_F(Replay, AGrowingCopyDoesNotShowAnOlderPictureThatComesLateFromTheOtherSideOfASplit) {
  const FrameHeader header{.epoch = Epoch{7},
                           .id = frame_id(Term{16}, 31),
                           .captured = 6s,
                           .codec = CodecId::kAv1,
                           .kind = FrameKind::kSharedKey};
  const Frame late = Frame::seal(
      header, AomEncoder(kLarge).encode(flat(kLarge, 235), {.kind = header.kind}, {20, kFastestSpeed}));
  ArchiveReader reader({archive});
  reader.read_to_end();
  ReplayCopy made(copy);
  while (const std::optional<PlayedEntry> entry = reader.next()) {
    made.add(*entry);
    if (entry->captured != 8400ms) continue;
    ArchiveWriter(archive, LectureId{1})
        .write(std::vector<ArchiveEntry>{{EntryKind::kFrame, 7, 6s, ArchiveWallTime{6s},
                                          Bytes(late.sealed().begin(), late.sealed().end())}});
    reader.read_to_end();
  }
  made.finish();
  EXPECT_THAT(flashes("copy/index.m3u8"), testing::Not(testing::Contains(DoubleNear(8.5, 1))));
}

TEST_F(Replay, EachSegmentOfTheCopyPlaysByItselfAtItsOwnTime) {
  copy_until(1h);
  EXPECT_THAT(
      text_of(copy / "index.m3u8"),
      testing::EndsWith("#EXT-X-MAP:URI=\"init-0.mp4\"\n#EXTINF:3.000,\n0.m4s\n#EXTINF:2.000,\n1.m4s\n"
                        "#EXT-X-DISCONTINUITY\n#EXT-X-MAP:URI=\"init-2.mp4\"\n#EXTINF:3.000,\n2.m4s\n"
                        "#EXTINF:3.000,\n3.m4s\n#EXTINF:1.000,\n4.m4s\n#EXT-X-ENDLIST\n"));
  for (const auto& [input, at] : {std::pair{"'concat:copy/init-0.mp4|copy/0.m4s'", 2},
                                  {"'concat:copy/init-2.mp4|copy/2.m4s'", 7},
                                  {"'concat:copy/init-2.mp4|copy/3.m4s'", 10}}) {
    EXPECT_THAT(flashes(input).at(0), about(at)) << input;
    EXPECT_THAT(beeps(input).at(0), about(at)) << input;
  }
  EXPECT_THAT(text_of(copy / "captions.vtt"), HasSubstr("00:00:07.000 --> 00:00:10.350\nGrüße\n"));
  EXPECT_THAT([&] { copy_until(1h); }, ThrowsMessage<std::exception>(HasSubstr("not empty")));
}

// As Firefox may play it after a seek.
TEST_F(Replay, ASegmentShowsItsPicturesUnderTheHeaderOfAnotherSize) {
  copy_until(1h);
  EXPECT_THAT(flashes("'concat:copy/init-2.mp4|copy/0.m4s'"), testing::Contains(about(2)));
  EXPECT_THAT(flashes("'concat:copy/init-0.mp4|copy/2.m4s'"), testing::Contains(about(7)));
}

TEST_F(Replay, ASegmentIsListedAsSoonAsItsTimeIsOverThoughNoFrameComes) {
  copy_until(3s);
  EXPECT_THAT(text_of(copy / "index.m3u8"), testing::EndsWith("#EXTINF:3.000,\n0.m4s\n"));
}

TEST_F(Replay, TheTimeOfATestPictureIsCutOut) {
  for (const Duration at : {0s, 60s, 120s}) {
    const Frame frame = Frame::seal({.epoch = Epoch{at == 0s ? 7U : 9U},
                                     .id = frame_id(Term{1}, 1 + (at / 1s)),
                                     .captured = at,
                                     .kind = FrameKind::kSharedKey},
                                    {});
    ArchiveWriter(archive, LectureId{1})
        .write(std::vector<ArchiveEntry>{{EntryKind::kFrame, static_cast<std::uint32_t>(frame.header().epoch),
                                          at, ArchiveWallTime{at},
                                          Bytes(frame.sealed().begin(), frame.sealed().end())}});
  }
  export_mp4({archive}, root / "real.mp4");
  EXPECT_THAT(flashes("real.mp4"), ElementsAre(about(2), about(7), about(10)));
  EXPECT_THAT(text_of(root / "said"), HasSubstr("Duration: 00:00:12."));
}

TEST_F(Replay, AnExportHasNothingOfWhatIsLeftOut) {
  export_mp4({archive}, root / "part.mp4", [](std::size_t /*copy*/, const ArchiveEntry& entry) {
    return entry.captured >= 6s && entry.captured < 8s ? std::nullopt : std::optional(entry.received);
  });
  EXPECT_THAT(flashes("part.mp4"), ElementsAre(about(2), about(10)));
  EXPECT_THAT(text_of(root / "part.vtt"), testing::Not(HasSubstr("Grüße")));
}

TEST_F(Replay, AnExportIsRefusedWhileAnotherWritesItsFile) {
  const Descriptor other(::creat((root / "one.mp4.draft").c_str(), 0600));
  ASSERT_EQ(::flock(other.get(), LOCK_EX), 0);
  EXPECT_THAT([&] { export_mp4({archive}, root / "one.mp4"); },
              ThrowsMessage<std::exception>(HasSubstr("another export")));
  EXPECT_TRUE(fs::exists(root / "one.mp4.draft"));
}

// hls.js places what follows by its sound, and never ends a stream whose buffer has a hole.
TEST_F(Replay, TheSoundOfANewSizeDoesNotBeginBeforeItsPicture) {
  copy_until(1h);
  std::ofstream(root / "part.mp4") << text_of(copy / "init-2.mp4") << text_of(copy / "2.m4s");
  EXPECT_THAT(measure("-copyts -i part.mp4 -af ashowinfo -f null -", "pts_time:").at(0),
              DoubleNear(5.011, 0.011));
}

TEST_F(Replay, AnExportSaysWhyItMayNotBeTheWholeLecture) {
  EXPECT_THAT(export_mp4({archive}, root / "early.mp4"), ElementsAre(HasSubstr("stop early")));
  mark_archive_ended(archive);
  std::fstream(archive / "1.hfa").seekp(3000) << "decay";
  EXPECT_THAT(export_mp4({archive}, root / "damaged.mp4"), ElementsAre(HasSubstr("damaged")));
}

TEST(Cues, ThatCameTogetherEachStayUntilTheyAreRead) {
  TimedTexts lines;
  for (int n = 0; n < 3; ++n) lines.emplace(1h, std::string(100, 'x'));
  for (const Cue& cue : cues_of(lines)) EXPECT_GE(cue.until - cue.from, 5s);
}

TEST(Cues, ThatCameTogetherTakeTurnsAndNeverOverlap) {
  TimedTexts lines;
  for (int n = 0; n < 30; ++n) lines.emplace(1h, "line");
  const std::vector<Cue> cues = cues_of(lines);
  EXPECT_EQ(cues[1].from, 1h + 500ms);
  EXPECT_LT(cues.back().from, 1h + 6s);
  for (std::size_t n = 1; n < cues.size(); ++n) {
    EXPECT_LT(cues[n - 1].from, cues[n - 1].until);
    EXPECT_LE(cues[n - 1].until, cues[n].from);
  }
}

TEST(Slides, AreFoundWhereAPageComesToRestAndNotForAPointerAnInsetOrAFilm) {
  const SharedPicture text = small_text({1280, 720});
  SlideFinder finder;
  std::vector<ReplayTime> found;
  for (int second = 0; second < 40; ++second) {
    const bool is_film = second >= 20 && second < 30;
    Picture picture =
        is_film ? flat(kLarge, 60 + (second % 2 * 120)) : *part_of(*text, 0, second / 10 * 106, kLarge);
    picture.paste(flat({16, 16}, 235).view(), 12 * second, 100);
    picture.paste(flat({160, 90}, second / 2 % 2 * 200).view(), 480, 270);
    if (const std::optional<FoundSlide> slide = finder.look(picture, second * 1s)) {
      found.push_back(slide->at);
      EXPECT_THAT(slide->jpeg, testing::StartsWith("\xff\xd8"));
    }
  }
  EXPECT_THAT(found, ElementsAre(0s, 10s, 30s));
}

TEST(Slides, AreFoundWhereOnlyTheTitleChangesAndNotForAnAddedLine) {
  const SharedPicture text = small_text({1280, 720});
  SlideFinder finder;
  std::vector<ReplayTime> found;
  for (int second = 0; second < 40; ++second) {
    Picture picture = *part_of(*text, 0, 0, kLarge);
    picture.paste(part_of(*text, 0, second < 10 ? 200 : 406, {240, 32})->view(), 40, 20);
    if (second < 20) picture.paste(flat({400, 40}, 44).view(), 0, 200);
    picture.paste(flat({16, 16}, 0).view(), second < 30 ? 100 : 300, 100);
    if (const std::optional<FoundSlide> slide = finder.look(picture, second * 1s)) found.push_back(slide->at);
  }
  EXPECT_THAT(found, ElementsAre(0s, 10s));
}

}  // namespace
}  // namespace holdfast
