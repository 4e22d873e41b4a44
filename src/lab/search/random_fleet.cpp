#include "lab/search/random_fleet.h"

#include <algorithm>
#include <array>

#include "core/base/load.h"

namespace holdfast::inline lab::search {
namespace {

// The link classes of scenarios/lecture.json, and some that are owed safety alone.
struct LinkClass {
  const char* name;
  bool covered;
  Range rtt_ms;
  std::array<double, 3> jitter_ms;
  Range down_mbps;
  Range up_mbps;
  const char* loss;
  const char* extras;
};

constexpr const char* kLightBursts = R"({"model": "gilbert_elliott", "good_pct": 0.1, "bad_pct": 65,
    "good_mean_ms": 1047, "bad_mean_ms": 15, "bad_max_ms": 60})";
constexpr const char* kHeavyBursts = R"({"model": "gilbert_elliott", "good_pct": 0.1, "bad_pct": 65,
    "good_mean_ms": 177, "bad_mean_ms": 25, "bad_max_ms": 100})";
constexpr const char* kLightLoss = R"({"model": "bernoulli", "pct": [0.1, 3]})";
constexpr const char* kHeavyLoss = R"({"model": "bernoulli", "pct": [5, 8]})";
constexpr const char* kSevereLoss = R"({"model": "bernoulli", "pct": [10, 35]})";

constexpr std::size_t kCoveredClasses = 6;
constexpr std::array<LinkClass, 10> kLinkClasses{{
    {"wired", true, {2, 5}, {0.2, 1, 2}, 100, 100, R"({"model": "bernoulli", "pct": 0.1})", "{}"},
    {"campus", true, {5, 20}, {2, 25, 50}, {30, 100}, {10, 50}, kLightBursts, R"({"duplicate_pct": 0.1})"},
    {"campus_weak",
     true,
     {10, 30},
     {4, 35, 70},
     {15, 30},
     {4, 10},
     kHeavyBursts,
     R"({"reorder": {"pct": 1, "ms": 10}})"},
    {"home", true, {20, 60}, {2, 15, 30}, {25, 150}, {5, 20}, kLightLoss, "{}"},
    {"home_weak", true, {40, 80}, {3, 20, 40}, {15, 30}, {2, 6}, kHeavyLoss, "{}"},
    {"far", true, {100, 140}, {3, 15, 30}, {16, 40}, {3, 10}, kHeavyLoss, R"({"mtu_bytes": 1280})"},
    {"thin", false, {20, 100}, {3, 20, 40}, {0.5, 4}, {0.1, 1}, kLightLoss, "{}"},
    {"satellite", false, {300, 900}, {10, 80, 200}, {5, 30}, {1, 5}, kLightLoss, "{}"},
    {"wrecked",
     false,
     {10, 200},
     {10, 200, 600},
     {5, 30},
     {1, 5},
     kSevereLoss,
     R"({"reorder": {"pct": 20, "ms": [10, 400]}, "duplicate_pct": 10})"},
    {"tcp_only", false, {10, 80}, {2, 15, 30}, {15, 100}, {5, 20}, kLightLoss, R"({"udp_blocked": true})"},
}};

constexpr const char* kStream = R"({"width": 2560, "height": 1440, "fps": 30, "key_bytes": 240000,
    "floor_bytes": 150, "spread": 0.2, "kinds": {
    "steady": {"change_bytes": 5850, "carry": 0.25}, "still": {"change_bytes": 10, "carry": 0},
    "typing": {"change_bytes": 160, "carry": 1}, "scroll": {"change_bytes": 2000, "carry": 1},
    "video": {"change_bytes": 9000, "carry": 0.2}, "flip": {"change_bytes": 90000, "carry": 1}}})";

Json span(Range range) {
  return Json::array({range.low, range.high});
}

Json random_stream(Dice& dice) {
  Json stream = Json::parse(kStream);
  for (int phase = dice.whole(1, 6); phase > 0; --phase) {
    stream["phases"].push_back(
        {{"kind", dice.one_of({"steady", "steady", "still", "typing", "scroll", "video"})},
         {"frames", dice.whole(20, 300)}});
    if (dice.chance(0.5)) stream["phases"].push_back({{"kind", "flip"}, {"frames", 1}});
  }
  return stream;
}

Json random_link(Dice& dice, const LinkClass& kind) {
  const auto direction = [&](Range mbps) {
    return Json{{"mbps", span(mbps)},
                {"queue_ms", kind.covered ? 100 : dice.one_of({30, 100, 2000})},
                {"loss", Json::parse(kind.loss)}};
  };
  Json link{
      {"covered", kind.covered},
      {"rtt_ms", span(kind.rtt_ms)},
      {"jitter_ms", {{"median", kind.jitter_ms[0]}, {"p99", kind.jitter_ms[1]}, {"max", kind.jitter_ms[2]}}},
      {"down", direction(kind.down_mbps)},
      {"up", direction(kind.up_mbps)}};
  link.update(Json::parse(kind.extras));
  if (dice.chance(0.12)) {
    link["breaks"].push_back({{"every_s", dice.between(6, 15)},
                              {"ms", span({50, dice.one_of({150.0, 1200.0})})},
                              {"effect", dice.one_of({"hold", "drop"})},
                              {"sync", dice.chance(0.5)}});
  }
  return link;
}

Json random_cohort(Dice& dice, const LinkClass& kind, int relays, int duration_s) {
  const int early = dice.whole(1, 4);
  const int late = dice.chance(0.5) ? dice.whole(1, 3) : 0;
  Json cohort{{"name", kind.name},
              {"link", kind.name},
              {"count", early + late},
              {"relays", {0, relays - 1}},
              {"zipf", dice.one_of({0.0, 0.3, 2.0})},
              {"witness", &kind == kLinkClasses.data()}};
  cohort["joins"].push_back({{"from_s", dice.one_of({0, 3})}, {"to_s", 6}, {"count", early}});
  if (late > 0) cohort["joins"].push_back({{"from_s", 6}, {"to_s", duration_s - 8}, {"count", late}});
  if (dice.chance(0.2)) {
    cohort["leaves"].push_back({{"from_s", 7}, {"to_s", duration_s}, {"count", 1}, {"silent_pct", 50}});
  }
  if (dice.chance(0.15)) {
    const int size = dice.whole(2, 4);
    cohort["shared"] = {{"size", size}, {"mbps", size * (kind.covered ? 30 : 2)}, {"queue_ms", 100}};
  }
  if (!kind.covered && dice.chance(0.25)) cohort["decode_fps"] = span({3, 25});
  return cohort;
}

Json random_encoder_link(Dice& dice) {
  const bool is_remote = dice.chance(0.15);
  return {{"rtt_ms", is_remote ? dice.whole(5, 40) : 1},
          {"mbps", 2000},
          {"loss", {{"model", "bernoulli"}, {"pct", is_remote ? dice.between(0, 2) : 0}}}};
}

Json random_sites(Dice& dice, int relays, int max_viewers, int longest_rtt_ms) {
  Json sites;
  const int count = dice.whole(1, std::min(relays, 3));
  for (int site = 0; site < count; ++site) {
    sites.push_back({{"name", "site" + std::to_string(site)},
                     {"relays", {relays * site / count, relays * (site + 1) / count - 1}},
                     {"core_rtt_ms", site == 0 ? 1 : dice.whole(2, longest_rtt_ms)},
                     {"core_loss_pct", 0.01},
                     {"max_viewers", max_viewers},
                     {"egress_mbps", 2000}});
  }
  return sites;
}

// In a third of the seeds, half of the class is behind the link of one building.
Json crowd_cohorts(Dice& dice, int viewers, int relays) {
  constexpr std::array<int, kCoveredClasses> kPercents{2, 50, 10, 30, 5, 3};
  const int late_percent = dice.one_of({0, 0, 15});
  Json cohorts;
  for (std::size_t index = 0; index < kCoveredClasses; ++index) {
    const char* link = kLinkClasses.at(index).name;
    const int count = viewers * kPercents.at(index) / 100;
    const int late = count * late_percent / 100;
    Json cohort{{"name", link}, {"link", link}, {"count", count}, {"relays", {0, relays - 1}}};
    cohort["joins"].push_back({{"from_s", 1}, {"to_s", 7}, {"count", count - late}});
    if (late > 0) cohort["joins"].push_back({{"from_s", 10}, {"to_s", 17}, {"count", late}});
    if (index == 1 && dice.chance(1.0 / 3)) {
      cohort["shared"] = {
          {"size", count}, {"mbps", count * dice.between(5, 8)}, {"queue_ms", dice.one_of({50, 500})}};
    }
    cohorts.push_back(cohort);
  }
  return cohorts;
}

Json crowd_events(Dice& dice, const Json& cohorts, int relays, bool loses_relay) {
  const Json any_relay{{"relays", {0, relays - 1}}, {"pick", 1}};
  Json event{{"at_s", dice.between(12, 13)}, {"kind", "kill"}, {"who", any_relay}, {"for_s", nullptr}};
  if (loses_relay) return Json::array({event});
  switch (dice.whole(0, 2)) {
    case 0:
      event.update(
          {{"kind", "pause"}, {"for_s", span({0.05, 0.4})}, {"repeat", {{"every_s", 1.1}, {"until_s", 16}}}});
      return Json::array({event});
    case 1:
      event["who"] = {{"role", "encoder"}};
      return Json::array({event});
    default:
      event.update({{"kind", "outage"}, {"for_s", dice.between(0.3, 4)}});
      Json events;
      for (const Json& cohort : cohorts) {
        event["who"] = {{"cohort", cohort["name"]}, {"pick", cohort["count"]}};
        events.push_back(event);
      }
      return events;
  }
}

}  // namespace

Json random_crowd(std::uint64_t seed) {
  Dice dice{Random(seed).fork(0)};
  const int relays = dice.whole(3, 7);
  const int viewers = relays * dice.whole(35, 50);
  const bool loses_relay = dice.chance(0.5);
  const double seats =
      viewers / (loses_relay ? dice.between(0.6, 0.9) * (relays - 1) : dice.between(0.75, 0.93) * relays);
  Json scenario{{"name", "crowd-" + std::to_string(seed)},
                {"summary", "Made by holdfast search."},
                {"seeds", Json::array({seed})},
                {"duration_s", 24},
                {"encoders", 2},
                {"stream", random_stream(dice)},
                {"encoder_link", random_encoder_link(dice)},
                {"sites", random_sites(dice, relays, viewers, 17)},
                {"cohorts", crowd_cohorts(dice, viewers, relays)},
                {"checks", {{"refusals", "none"}}}};
  scenario["stream"].update({{"sound", true}, {"max_mbps", kLeastDefaultMbps}});
  // Each relay also feeds about two others.
  for (Json& site : scenario["sites"])
    site["egress_mbps"] = std::ceil(seats + 2) * kLeastDefaultMbps * kSeatToCap;
  for (std::size_t index = 0; index < kCoveredClasses; ++index) {
    Json link = random_link(dice, kLinkClasses.at(index));
    link.erase("breaks");
    scenario["links"][kLinkClasses.at(index).name] = link;
  }
  scenario["events"] = crowd_events(dice, scenario["cohorts"], relays, loses_relay);
  return scenario;
}

Json random_fleet(Dice& dice, std::uint64_t seed, const FleetShape& shape) {
  const int relays = shape.is_tree ? dice.whole(66, 90) : dice.whole(shape.is_masked ? 3 : 2, 6);
  const int duration_s =
      shape.is_split ? dice.whole(20, 28) : dice.whole(26, 40) + (shape.is_masked ? 10 : 0);
  Json links;
  Json cohorts;
  int viewers = 0;
  const auto surely = static_cast<std::size_t>(dice.whole(0, kCoveredClasses - 1));
  for (std::size_t index = 0; index < kLinkClasses.size(); ++index) {
    const LinkClass& kind = kLinkClasses.at(index);
    if (!dice.chance(kind.covered ? 0.5 : 0.2) && index != surely) continue;
    links[kind.name] = random_link(dice, kind);
    cohorts.push_back(random_cohort(dice, kind, relays, duration_s));
    viewers += cohorts.back()["count"].get<int>();
  }
  // Newcomers who ask often race those who lost their relay for its seats.
  if (shape.is_full && dice.chance(0.5))
    cohorts.back()["retry_ms"] = span({100, dice.one_of({300.0, 1500.0})});
  const int seats = viewers * dice.one_of({5, 7, 9, 10, 12, 16}) / 10;
  const int max_viewers = shape.is_full ? seats / relays + 1 : 2 * viewers;
  const bool is_spread_out = !shape.is_masked && dice.chance(0.05);
  return {{"name", "search-" + std::to_string(seed)},
          {"summary", "Made by holdfast search."},
          {"seeds", Json::array({seed})},
          {"duration_s", duration_s},
          {"encoders", shape.encoders},
          {"stream", random_stream(dice)},
          {"encoder_link", random_encoder_link(dice)},
          {"sites", random_sites(dice, relays, max_viewers, is_spread_out ? 120 : 17)},
          {"links", links},
          {"cohorts", cohorts},
          {"events", Json::array()},
          {"checks", shape.is_full || shape.is_split ? Json::object() : Json{{"refusals", "none"}}}};
}

void add_sound_and_playout(Dice dice, Json& scenario) {
  if (dice.chance(0.5)) scenario["stream"]["sound"] = true;
  if (dice.chance(0.25)) scenario["stream"]["playout_ms"] = dice.one_of({0, 60, 150, 300, 500});
}

}  // namespace holdfast::inline lab::search
