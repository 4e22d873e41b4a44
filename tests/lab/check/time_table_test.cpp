#include <sstream>

#include "script.h"

namespace holdfast {
namespace {

using enum EventKind;
using testing::DoubleNear;
using testing::HasSubstr;
using testing::Optional;

TimeTable table_of(const Script& script, unsigned threads = 1) {
  return check_records(script.records(), {.threads = threads, .with_time_table = true}).time.value();
}

const Phase& phase(const TimeTable& table, const std::string& journey, const std::string& name) {
  return *std::ranges::find(std::ranges::find(table.journeys, journey, &Journey::name)->phases, name,
                            &Phase::name);
}

auto about_ms(double ms) {
  return Optional(DoubleNear(ms, 0.002 * ms + 0.01));
}

std::string text_of(const TimeTable& table) {
  std::ostringstream text;
  print_time_table(table, text);
  return text.str();
}

TEST(TheTimeTable, GivesEachPhaseOfAFrameBesideItsLimit) {
  const TimeTable table = table_of(Script());
  const auto frames = [&](const std::string& name) { return phase(table, "frames under 40 kB", name); };
  EXPECT_THAT(frames("made").ended.max, about_ms(2));
  EXPECT_THAT(frames("first piece sent").took.p50, about_ms(8));
  EXPECT_THAT(frames("held").ended.p99, about_ms(15));
  EXPECT_THAT(frames("held").limit.p50, about_ms(2 + 5 + 0.8)) << "made, half a round trip, and 1 kB";
  EXPECT_THAT(frames("shown").ended.p50, about_ms(30));
  EXPECT_THAT(table.last_viewer_held.max, about_ms(15));
}

TEST(TheTimeTable, SaysWhereAndOnWhichLinkTheLastFramesWaited) {
  Script script;
  for (const std::uint64_t spine : {201, 401}) {
    const auto after = [&](Duration delay) {
      return [=](Line& line) { line.at = Script::captured(spine) + delay; };
    };
    script.edit(is(kHeard, kAnn, spine), after(220ms));
    script.edit(is(kSent, kAnn, spine + 1, spine + 6), after(221ms));
    script.edit(is(kConfirmed, kAnn, spine + 1, spine + 6), after(226ms));
  }
  const TimeTable table = table_of(script);
  EXPECT_THAT(phase(table, "frames under 40 kB", "held").ended.max, about_ms(226 - 100.0 / 3));
  EXPECT_THAT(phase(table, "frames under 40 kB", "gate open").took.max, about_ms(220 - 100.0 / 3 - 2));
  EXPECT_THAT(text_of(table), HasSubstr("longest before \"gate open\", and 100% of them were on far links"));
  EXPECT_EQ(text_of(table), text_of(table_of(script, 2)));

  script.fault(FaultKind::kOutage, FaultTarget::kViewer, 0, Script::captured(201), Script::captured(402));
  const TimeTable excused = table_of(script);
  EXPECT_THAT(phase(excused, "frames under 40 kB", "held").ended.max, about_ms(15));
  EXPECT_THAT(excused.journeys.front().in_a_fault.max, about_ms(226 - 100.0 / 3));
}

TEST(TheTimeTable, TimesAJoinFromItsRequest) {
  const TimeTable table = table_of(Script());
  EXPECT_THAT(phase(table, "joins", "seated").ended.max, about_ms(10));
  EXPECT_THAT(phase(table, "joins", "key held").ended.max, about_ms(100.0 / 3 + 15));
  EXPECT_THAT(phase(table, "joins", "key held").limit.max, about_ms(20 + 100))
      << "two round trips, and 125 kB";
  EXPECT_THAT(phase(table, "joins", "first picture").ended.max, about_ms(100.0 / 3 + 30));
}

TEST(TheTimeTable, TimesAFailoverFromTheKill) {
  Script script;
  script.move(301, Script::captured(301) + 2s);
  script.fault(FaultKind::kKill, FaultTarget::kRelay, 0, Script::captured(301) - 1ms, kForever);
  const TimeTable table = table_of(script);
  EXPECT_EQ(phase(table, "failovers", "a frame held").ended.samples, 1U);
  EXPECT_THAT(phase(table, "failovers", "another relay sends").ended.max, about_ms(11));
  EXPECT_THAT(phase(table, "failovers", "a frame held").ended.max, about_ms(16));
  EXPECT_THAT(phase(table, "failovers", "member again").ended.max, about_ms(2001));
}

TEST(TheTimeTable, CountsAHostsTimeOnlyWithinTheRun) {
  Script script;
  script.other_notes = {UsageNote{.node = "relay-0", .span = {0s, 10s}, .user_s = 1, .stolen_share = 0.2},
                        UsageNote{.node = "relay-0", .span = {10s, 30s}, .user_s = 6, .runnable_s = 2},
                        UsageNote{.node = "relay-1", .span = {20s, 30s}, .user_s = 9}};
  const TimeTable table = table_of(script);
  ASSERT_EQ(table.hosts.size(), 1U);
  EXPECT_DOUBLE_EQ(table.hosts[0].computing, 0.2);
  EXPECT_DOUBLE_EQ(table.hosts[0].kept_from_a_core, 0.05);
  EXPECT_DOUBLE_EQ(table.hosts[0].stolen_share, 0.1);
}

}  // namespace
}  // namespace holdfast
