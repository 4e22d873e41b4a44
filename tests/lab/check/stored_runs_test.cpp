// Folders of records that an older release wrote, or that a step of a wall clock ran through.
#include <unistd.h>

#include <sstream>

#include "script.h"
#include "service/records/dump.h"

namespace holdfast {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// `holdfast sim` of release 0.2.0 wrote them, for scenario.json in the same folder.
TEST(Version1, OpensWholeAndGivesTheSameFigures) {
  const Records records = read_records(HOLDFAST_SOURCE_DIR "/tests/lab/check/version-1");
  const Report report = check_records(records);
  EXPECT_TRUE(report.passed());
  EXPECT_EQ(report.events, 5284U);
  EXPECT_EQ(report.key_frames, 2U);
  EXPECT_EQ(report.all.frames_displayed, 594U);
  EXPECT_EQ(report.all.chain_bytes, 3683214U);
  EXPECT_EQ(report.all.failover_ms.max, 300.366);
  std::ostringstream dump;
  dump_records(records, {.events = {"made"}}, dump);
  EXPECT_THAT(dump.str(),
              HasSubstr(R"("event":"made","term":0,"frame":50,"version":0,"frame_kind":"shared_key")"));
}

// Release 0.2.0 gave a paused relay's seat to a newcomer, and its own ten checks passed.
TEST(Version1, ASeatLostInAFullFleetFailsCheck11Alone) {
  const Report report =
      check_records(read_records(HOLDFAST_SOURCE_DIR "/tests/lab/check/version-1-full-pause"));
  for (std::size_t index = 0; index < kCheckCount; ++index) {
    EXPECT_EQ(report.verdicts.at(index).violations, static_cast<Check>(index) == Check::kSeats ? 1U : 0U)
        << kCheckNames.at(index);
  }
  EXPECT_GT(report.all.raw_gap_ms.max, 11'000);
}

TEST(Version1, EveryKeyMadeCountsAsAccepted) {
  Script script;
  script.make_join_key(9);
  Records records = script.records();
  EXPECT_EQ(check_records(records).violations(Check::kKeyFrames), 0U);
  for (StoredLog& log : records.logs) {
    log.version = 1;
  }
  EXPECT_EQ(check_records(records).violations(Check::kKeyFrames), 1U);
}

// Release 0.3.0 wrote them, with two terms and up to three versions of a capture. The figures are its own.
TEST(Version2, OpensWholeAndGivesTheSameFigures) {
  const Report report = check_records(read_records(HOLDFAST_SOURCE_DIR "/tests/lab/check/version-2"));
  EXPECT_TRUE(report.passed());
  EXPECT_EQ(report.events, 7923U);
  EXPECT_EQ(report.key_frames, 1U);
  EXPECT_EQ(report.all.frames_displayed, 666U);
  EXPECT_EQ(report.all.chain_bytes, 4020994U);
  EXPECT_EQ(report.all.failover_ms.max, 110);
  EXPECT_GT(report.judged[raw(Check::kSeats)], 0U);
  EXPECT_FALSE(report.server_sent_bytes);
}

// Release 0.4.0 wrote them, and the figures are its own.
TEST(Version2, OpensWithSoundAndTheServersBytes) {
  const Report report = check_records(read_records(HOLDFAST_SOURCE_DIR "/tests/lab/check/version-2-sound"));
  EXPECT_TRUE(report.passed());
  EXPECT_EQ(report.events, 9454U);
  EXPECT_EQ(report.all.frames_displayed, 668U);
  EXPECT_EQ(report.all.sound.skew_ms.samples, 1793U);
  EXPECT_EQ(report.server_sent_bytes, 24329119U);
}

// The same of 0.5.0, whose blocks have checksums.
TEST(Version2, OpensWithALostSourceAndADrain) {
  const Report report = check_records(read_records(HOLDFAST_SOURCE_DIR "/tests/lab/check/version-2-drain"));
  EXPECT_TRUE(report.passed());
  EXPECT_EQ(report.events, 9452U);
  EXPECT_EQ(report.all.frames_displayed, 672U);
  EXPECT_EQ(report.all.sound.worst_holes.at(0).ms, 880);
}

// The same of 0.6.0.
TEST(Version3, OpensWithEachLecturesFigures) {
  const Report report = check_records(read_records(HOLDFAST_SOURCE_DIR "/tests/lab/check/version-3"));
  EXPECT_TRUE(report.passed());
  EXPECT_EQ(report.events, 10143U);
  EXPECT_EQ(report.lectures.at("algebra").frames_displayed, 448U);
  EXPECT_EQ(report.lectures.at("botany").frames_displayed, 79U);
}

// The same of 0.8.0, from `sim` and from `trial`.
TEST(Version3, OpensWithADenseLectureOnHostsThatStall) {
  const Report report = check_records(read_records(HOLDFAST_SOURCE_DIR "/tests/lab/check/version-3-dense"));
  EXPECT_TRUE(report.passed());
  EXPECT_EQ(report.events, 6109U);
  EXPECT_EQ(report.all.frames_displayed, 497U);
  EXPECT_EQ(report.handshakes, 9U);
  EXPECT_NEAR(report.picture_share.value_or(0), 0.591, 0.001);
}

TEST(Version3, OpensWithWhereTheTimeWent) {
  const Report report = check_records(read_records(HOLDFAST_SOURCE_DIR "/tests/lab/check/version-3-trial"),
                                      {.with_time_table = true});
  EXPECT_TRUE(report.passed());
  EXPECT_EQ(report.events, 5638U);
  EXPECT_EQ(report.all.frames_displayed, 440U);
  EXPECT_THAT(report.time.value().hosts, testing::Not(testing::IsEmpty()));
}

// Between them they have two encoders, and a second start of an encoder and of a relay.
TEST(StoredRun, IsRefusedWithoutAnyOneOfItsLogs) {
  for (const char* folder : {"version-1", "version-2"}) {
    const Records whole = read_records(fs::path(HOLDFAST_SOURCE_DIR "/tests/lab/check") / folder);
    for (const StoredLog& lost : whole.logs) {
      Records records = whole;
      std::erase_if(records.logs, [&](const StoredLog& log) { return log.name == lost.name; });
      EXPECT_THAT([&] { check_records(records); },
                  testing::ThrowsMessage<std::runtime_error>(HasSubstr("missing")))
          << lost.name;
    }
  }
}

TEST(StoredRun, IsRefusedWithoutTheNotesOfOneSwarmsHost) {
  Records records = read_records(HOLDFAST_SOURCE_DIR "/tests/lab/check/version-2");
  std::erase_if(records.notes, [](const LabNote& note) {
    return std::holds_alternative<LifeNote>(note) && std::get<LifeNote>(note).number == 0;
  });
  EXPECT_THAT([&] { check_records(records); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("viewer 0 are missing")));
}

// One process's WallClock, on a host whose wall clock is set back an hour at 1 ms.
struct SteppedClock final : TrueClock {
  static constexpr Duration kStep = -1h;
  static constexpr Duration kBooted = 5h;

  [[nodiscard]] TrueTime now() const override { return steady + offset; }
  [[nodiscard]] std::optional<ClockSetting> setting() const override {
    return ClockSetting{.host = host, .offset = offset, .step = wall_offset() - offset};
  }
  [[nodiscard]] Duration wall_offset() const { return kBooted + (steady >= 1ms ? kStep : Duration{}); }

  std::uint64_t host = 1;
  Duration steady{};
  Duration offset{};
};

class ClockStep : public testing::Test, public Script {
 protected:
  ~ClockStep() override { fs::remove_all(folder); }

  // The encoder starts after the step, and the others before it.
  Report judge_with_encoder_on(std::uint64_t host) {
    const auto store = make_folder_store(folder);
    std::ranges::stable_sort(lines, {}, &Line::at);
    std::array<SteppedClock, kLogCount> clocks;
    std::array<std::unique_ptr<Recorder>, kLogCount> logs;
    clocks[kEncoder].host = host;
    for (const Line& line : lines) {
      SteppedClock& clock = clocks.at(line.log);
      clock.steady = line.at;
      if (!logs.at(line.log)) {
        clock.offset = clock.wall_offset();
        logs.at(line.log) = store->open_log(owner_of(line.log), clock);
      }
      logs.at(line.log)->record(line.event);
    }
    return check_records(store->read());
  }

  fs::path folder = fs::path(testing::TempDir()) / ("holdfast-step-" + std::to_string(getpid()));
};

TEST_F(ClockStep, IsUndoneAndNamed) {
  const Report report = judge_with_encoder_on(1);
  EXPECT_TRUE(report.passed());
  EXPECT_EQ(report.all.delay_ms.max, 30);
  std::ostringstream text;
  print_report(report, text);
  EXPECT_THAT(text.str(), HasSubstr("wall clock was stepped by 3600000 ms"));
}

TEST_F(ClockStep, OneHostsClockSaysNothingOfAnothers) {
  const Report report = judge_with_encoder_on(2);
  EXPECT_FALSE(report.passed());
  EXPECT_EQ(report.clock_step_ms, 3'600'000);
}

TEST(WallClock, StartsAtTheWallClockAndNamesItsHost) {
  const WallClock clock;
  const ClockSetting setting = clock.setting().value();
  const auto wall = std::chrono::system_clock::now().time_since_epoch();
  EXPECT_LT(std::chrono::abs(clock.now() + setting.step - wall), 1min);
  EXPECT_NE(setting.host, 0U);
  EXPECT_EQ(WallClock().setting().value().offset, setting.offset);
}

}  // namespace
}  // namespace holdfast
