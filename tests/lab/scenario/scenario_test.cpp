#include <gmock/gmock.h>

#include <filesystem>
#include <regex>

#include "kits/lab_kit/small_scenario.h"

namespace holdfast {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

std::string refusal_of(const std::function<void()>& read) try {
  read();
  return "accepted";
} catch (const std::runtime_error& error) {
  EXPECT_THAT(error.what(), testing::Not(HasSubstr("\n")));
  return error.what();
}

std::string refusal(std::string_view patch) {
  return refusal_of([&] { small_scenario(patch); });
}

std::string event_refusal(const std::string& fields) {
  return refusal(R"({"events": [{"at_s": 1, )" + fields + "}]}");
}

std::string text_refusal(const std::string& text) {
  return refusal_of([&] { parse_scenario(text); });
}

TEST(Scenario, EveryShippedFileIsRead) {
  int files = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(HOLDFAST_SOURCE_DIR "/scenarios")) {
    if (entry.path().extension() != ".json") continue;
    EXPECT_EQ(refusal_of([&] { load_scenario(entry.path()); }), "accepted");
    ++files;
  }
  EXPECT_GE(files, 6);
}

TEST(Scenario, ValuesLandInTheirFields) {
  const Scenario faults = load_scenario(HOLDFAST_SOURCE_DIR "/scenarios/faults.json");
  EXPECT_EQ(faults.stream.phases[1].change_bytes, 90000);
  EXPECT_EQ(faults.sites[1].relays.first, 20);
  const LinkSpec& weak = faults.links[faults.cohorts[2].link];
  EXPECT_EQ(weak.name, "campus_weak");
  EXPECT_EQ(weak.rtt_ms, Range(10, 30));
  EXPECT_EQ(weak.down.loss.bad_max_ms, Range(100));
  EXPECT_EQ(weak.reorder_ms, Range(10));
  EXPECT_EQ(weak.mtu_bytes, Range(1500));
  EXPECT_EQ(faults.cohorts[0].retry_ms, Range(2000, 4000));
  const FaultSpec& cut = faults.events[5];
  EXPECT_EQ(cut.kind, Disruption::kPartition);
  EXPECT_THAT(cut.who.relay_ids, testing::ElementsAre(7, 25));
  EXPECT_EQ(cut.peer->kind, TargetSpec::Kind::kOtherServers);
  EXPECT_EQ(cut.direction, Direction::kOut);
  EXPECT_EQ(cut.effect, Effect::kHold);
}

TEST(Scenario, SoundAndPlayoutAreOptional) {
  const Scenario plain = small_scenario("{}");
  EXPECT_FALSE(plain.stream.has_sound);
  EXPECT_FALSE(plain.playout_ms);
  const Scenario set = small_scenario(R"({"stream": {"sound": true, "playout_ms": 64}})");
  EXPECT_TRUE(set.stream.has_sound);
  EXPECT_EQ(set.playout_ms, 64);
  EXPECT_EQ(refusal(R"({"stream": {"playout_ms": 501}})"),
            "stream.playout_ms: must be a number from 0 to 500, not 501");
}

TEST(Scenario, ClassSizeAndShrinksAreOptional) {
  EXPECT_EQ(small_scenario("{}").class_size, 0);
  EXPECT_FALSE(small_scenario("{}").stream.shrinks);
  const Scenario set = small_scenario(R"({"class_size": 750, "stream": {"shrinks": true}})");
  EXPECT_EQ(set.class_size, 750);
  EXPECT_TRUE(set.stream.shrinks);
  EXPECT_EQ(refusal(R"({"class_size": 750, "lectures": [{"name": "law"}]})"),
            "class_size: is for a fleet of one lecture, so it cannot go with lectures");
}

TEST(Scenario, BomAndCrlfChangeNothing) {
  const std::string saved =
      "\xef\xbb\xbf" + std::regex_replace(small_scenario_text(), std::regex("\n"), "\r\n");
  EXPECT_EQ(parse_scenario(saved).cohorts.at(0).name, "class");
}

TEST(Scenario, CommentsChangeNothing) {
  const std::string saved =
      "// a note\n" + std::regex_replace(small_scenario_text(), std::regex("\n"), " /* } */\n");
  EXPECT_EQ(parse_scenario(saved).cohorts.at(0).name, "class");
}

TEST(Scenario, UnknownFieldsAreRefusedByPath) {
  EXPECT_THAT(refusal(R"({"duration": 3})"), StartsWith("duration: unknown field"));
  EXPECT_THAT(refusal(R"({"links": {"plain": {"down": {"loss": {"bad_pct": 3}}}}})"),
              StartsWith("links.plain.down.loss.bad_pct: unknown field"));
  EXPECT_THAT(refusal(R"({"a\nb": 3})"), StartsWith("a?b: unknown field"));
  EXPECT_THAT(event_refusal(R"("kind": "pause", "who": {"site": "near"}, "for_s": 1, "mbps": 2)"),
              StartsWith("events[0].mbps: unknown field"));
}

TEST(Scenario, BadValuesAreRefusedWithTheirCause) {
  EXPECT_EQ(refusal(R"({"stream": {"fps": 61}})"), "stream.fps: must be a number from 1 to 60, not 61");
  EXPECT_EQ(refusal(R"({"stream": {"fps": 2.5}})"), "stream.fps: must be a whole number, not 2.5");
  EXPECT_EQ(refusal(R"({"stream": {"fps": null}})"), "stream.fps: missing");
  EXPECT_EQ(refusal(R"({"links": {"plain": {"rtt_ms": [9, 2]}}})"),
            "links.plain.rtt_ms: must be [low, high], not [9,2]");
  EXPECT_THAT(refusal(R"({"seeds": [-1]})"), StartsWith("seeds[0]: must be a number from 0"));
  EXPECT_THAT(refusal(R"({"stream": {"phases": [{"kind": "opera", "frames": 1}]}})"),
              StartsWith("stream.phases[0].kind: must be one of steady, still, flip"));
  EXPECT_EQ(
      refusal(R"({"cohorts": [{"name": "a", "link": "plain", "count": 2, "relays": [0, 4], "joins": []}]})"),
      "cohorts[0].relays: no site has relay 4");
  EXPECT_EQ(
      refusal(R"({"cohorts": [{"name": "a", "link": "plain", "count": 2, "relays": [0, 3], "joins": []}]})"),
      "cohorts[0].joins: add up to 0 viewers, but count is 2");
}

TEST(Scenario, EventsThatMeanNothingAreRefused) {
  EXPECT_EQ(event_refusal(R"("kind": "kill", "who": {"cohort": "class", "pick": 1}, "for_s": 1)"),
            "events[0].who: kill acts only on servers");
  EXPECT_EQ(event_refusal(R"("kind": "hide", "who": {"role": "encoder"}, "for_s": 1)"),
            "events[0].who: hide acts only on viewers");
  EXPECT_EQ(event_refusal(R"("kind": "pause", "who": {"site": "near"})"), "events[0].for_s: missing");
  EXPECT_EQ(event_refusal(R"("kind": "reload", "who": {"cohort": "class", "pick_groups": 1})"),
            "events[0].who.pick_groups: the cohort has no shared groups");
  EXPECT_THAT(event_refusal(R"("kind": "flood", "who": {})"),
              StartsWith("events[0].kind: must be one of outage"));
}

TEST(Scenario, APartitionMayNameItsSidesInEitherOrder) {
  const FaultSpec cut =
      small_scenario(R"({"events": [{"at_s": 1, "kind": "partition", "for_s": 1, "effect": "drop",
      "who": {"role": "its_viewers"}, "peer": {"relay_ids": [2]}, "direction": "out"}]})")
          .events.at(0);
  EXPECT_EQ(cut.who.kind, TargetSpec::Kind::kRelayIds);
  EXPECT_EQ(cut.direction, Direction::kIn);
}

TEST(Scenario, FilesThatAreNoScenarioAreRefused) {
  EXPECT_THAT(text_refusal("{\n\"name\": }"), HasSubstr("line 2"));
  EXPECT_THAT(text_refusal("[]"), StartsWith("the top level: must be an object"));
  EXPECT_EQ(text_refusal(R"({"name": "a", "name": "b"})"), "name: given twice");
  EXPECT_THAT(text_refusal("\xff\xfe{"), HasSubstr("UTF-16"));
  EXPECT_THAT(text_refusal({'{', '\0', '}', '\0'}), HasSubstr("UTF-16"));
  EXPECT_EQ(text_refusal(R"({"a": {"x": 1}, "b": [{"c": 1, "c": 2}]})"), "b.c: given twice");
  EXPECT_THAT(text_refusal(R"({"a": 1,})"), HasSubstr("no comma may follow"));
  EXPECT_THAT(text_refusal("[1,]"), HasSubstr("no comma may follow"));
  EXPECT_THAT(text_refusal(std::string(100'000, '[')), HasSubstr("nested"));
  EXPECT_EQ(text_refusal(std::string(5 << 20, ' ')), "larger than 4 MiB");
  EXPECT_THAT(refusal_of([] { load_scenario("absent.json"); }),
              HasSubstr("absent.json: cannot read it: No such file"));
  EXPECT_THAT(refusal_of([] { load_scenario(HOLDFAST_SOURCE_DIR); }), HasSubstr("Is a directory"));
}

}  // namespace
}  // namespace holdfast
