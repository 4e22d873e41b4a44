#include "lab/scenario/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <system_error>

#include "core/base/terms.h"
#include "lab/scenario/sections.h"

namespace holdfast::inline lab {
namespace {

ScreenModel read_screen(const Field& field) {
  constexpr Field::Bounds kSide{1, 16'384};
  constexpr double kMaxKeyBytes = kMaxFrameBytes / (kJoinKeyFactor + 1.0);
  field.allow({"width", "height", "fps", "key_bytes", "floor_bytes", "spread", "kinds", "phases", "max_mbps",
               "playout_ms", "sound", "shrinks"});
  ScreenModel model;
  model.width = static_cast<int>(field["width"].whole(kSide));
  model.height = static_cast<int>(field["height"].whole(kSide));
  model.fps = static_cast<int>(field["fps"].whole({1, 60}));
  model.key_bytes = field["key_bytes"].whole({1, kMaxKeyBytes});
  model.floor_bytes = field["floor_bytes"].whole({0, kMaxKeyBytes});
  model.spread = field["spread"].number({0, 1});
  if (const auto sound = field.find("sound")) model.has_sound = sound->flag();
  if (const auto shrinks = field.find("shrinks")) model.shrinks = shrinks->flag();
  const std::vector<std::string> names = field["kinds"].names();
  std::vector<ScreenPhase> kinds;
  for (const std::string& name : names) {
    const Field kind = field["kinds"][name];
    kind.allow({"change_bytes", "carry"});
    kinds.push_back({0, kind["change_bytes"].number({0, 1e9}), kind["carry"].number({0, 100})});
  }
  for (const Field& phase : field["phases"].items(1, 100 * kMaxListEntries)) {
    phase.allow({"kind", "frames"});
    model.phases.push_back(kinds[phase["kind"].choice({names.begin(), names.end()})]);
    model.phases.back().frames = phase["frames"].whole({1, 1e9});
  }
  return model;
}

void read_stream(const Field& field, auto& owner) {
  owner.stream = read_screen(field);
  const auto cap = field.find("max_mbps");
  owner.max_mbps = cap ? cap->number(kStreamMbps) : kDefaultMaxMbps;
  owner.states_cap = cap.has_value();
  owner.playout_ms.reset();
  if (const auto delay = field.find("playout_ms"))
    owner.playout_ms = static_cast<std::uint32_t>(delay->number({0, kMaxPlayoutMs}));
}

LectureSpec top_lecture(const Scenario& scenario) {
  return {"lecture",           scenario.encoders,   scenario.stream,         scenario.max_mbps,
          scenario.playout_ms, scenario.states_cap, scenario.guaranteed_mbps};
}

template <typename Named>
std::string read_new_name(const Field& field, const std::vector<Named>& earlier) {
  std::string name = field.text();
  if (name.empty()) field.refuse("is empty");
  if (std::ranges::count(earlier, name, &Named::name) > 0) field.refuse(printable(name) + " is already used");
  return name;
}

LectureSpec read_lecture(const Field& field, const Scenario& scenario) {
  field.allow({"name", "stream", "encoders", "first_frame", "from_s", "to_s"});
  LectureSpec lecture = top_lecture(scenario);
  lecture.name = read_new_name(field["name"], scenario.lectures);
  if (lecture.name.size() > kMaxNameBytes)
    field["name"].refuse(fmt::format("is over {} bytes", kMaxNameBytes));
  if (const auto stream = field.find("stream")) read_stream(*stream, lecture);
  if (const auto encoders = field.find("encoders")) lecture.encoders = encoders->whole({1, 2});
  if (const auto first = field.find("first_frame"))
    lecture.first_frame = first->whole({0, kLatestFirstFrame});
  if (const auto from = field.find("from_s")) lecture.from_s = from->number(kSeconds);
  if (lecture.from_s >= scenario.duration_s) field["from_s"].refuse("is not before duration_s");
  if (const auto to = field.find("to_s")) {
    lecture.to_s = to->number(kSeconds);
    if (*lecture.to_s <= lecture.from_s) to->refuse("is not after from_s");
  }
  return lecture;
}

SiteSpec read_site(const Field& field, const std::vector<SiteSpec>& earlier) {
  field.allow({"name", "relays", "core_rtt_ms", "core_loss_pct", "max_viewers", "egress_mbps", "threads",
               "cores", "uplink"});
  SiteSpec site{read_new_name(field["name"], earlier),     read_relay_span(field["relays"]),
                field["core_rtt_ms"].range(kMilliseconds), field["core_loss_pct"].range(kPercent),
                field["max_viewers"].whole({0, 1e9}),      field["egress_mbps"].number(kMbps)};
  if (site.name.size() > kMaxNameBytes) field["name"].refuse(fmt::format("is over {} bytes", kMaxNameBytes));
  if (const auto threads = field.find("threads")) site.threads = threads->whole({1, kMaxRelayThreads});
  if (const auto cores = field.find("cores")) site.cores = cores->number({0.01, kMaxRelayThreads});
  if (const auto uplink = field.find("uplink")) {
    uplink->allow({"mbps", "queue_ms"});
    site.uplink = {(*uplink)["mbps"].number(kMbps), (*uplink)["queue_ms"].number(kMilliseconds)};
  }
  std::uint32_t relays = site.relays.size();
  for (const SiteSpec& other : earlier) {
    if (site.relays.first <= other.relays.last && other.relays.first <= site.relays.last) {
      field["relays"].refuse("overlaps those of " + printable(other.name));
    }
    relays += other.relays.size();
  }
  if (relays > kMaxScenarioRelays) {
    field["relays"].refuse(fmt::format("makes more than {} relays in all", kMaxScenarioRelays));
  }
  return site;
}

// Returns how many viewers the waves hold.
std::uint64_t read_waves(const std::vector<Field>& entries, bool leaving, std::vector<WaveSpec>& waves) {
  std::uint64_t total = 0;
  for (const Field& field : entries) {
    std::vector<std::string_view> known{"from_s", "to_s", "count"};
    if (leaving) known.emplace_back("silent_pct");
    field.allow(known);
    WaveSpec& wave = waves.emplace_back();
    wave.from_s = field["from_s"].number(kSeconds);
    wave.to_s = field["to_s"].number({wave.from_s, kSeconds.high});
    wave.count = field["count"].whole(kViewerCount);
    if (const auto silent = field.find("silent_pct")) wave.silent_pct = silent->number(kPercent);
    total += wave.count;
  }
  return total;
}

void read_arrivals(const Field& field, CohortSpec& cohort) {
  const auto joining = read_waves(field["joins"].items(0, kMaxListEntries), false, cohort.joins);
  if (joining != cohort.count) {
    field["joins"].refuse(fmt::format("add up to {} viewers, but count is {}", joining, cohort.count));
  }
  const auto leaving = read_waves(field.optional_items("leaves", kMaxListEntries), true, cohort.leaves);
  if (leaving > cohort.count) {
    field["leaves"].refuse(fmt::format("add up to {} viewers, but count is {}", leaving, cohort.count));
  }
  if (const auto silent = field.find("silent_pct")) {
    for (std::size_t wave = 0; wave < cohort.leaves.size(); ++wave) {
      if (!field["leaves"].items(0, kMaxListEntries)[wave].find("silent_pct")) {
        cohort.leaves[wave].silent_pct = silent->number(kPercent);
      }
    }
  }
}

CohortSpec read_cohort(const Field& field, const Scenario& scenario) {
  field.allow({"name", "link", "count", "relays", "zipf", "joins", "leaves", "silent_pct", "shared",
               "decode_fps", "retry_ms", "witness", "lecture"});
  CohortSpec cohort;
  cohort.name = read_new_name(field["name"], scenario.cohorts);
  cohort.link = read_reference(field["link"], scenario.links);
  cohort.lecture = read_lecture_of(field, scenario);
  cohort.count = field["count"].whole(kViewerCount);
  std::uint32_t viewers = cohort.count;
  for (const CohortSpec& earlier : scenario.cohorts) viewers += earlier.count;
  if (viewers > kMaxScenarioViewers) {
    field["count"].refuse(fmt::format("makes more than {} viewers in all", kMaxScenarioViewers));
  }
  cohort.relays = read_relay_span(field["relays"]);
  require_relays(field["relays"], cohort.relays, scenario);
  if (const auto zipf = field.find("zipf")) cohort.zipf = zipf->number({0, 100});
  read_arrivals(field, cohort);
  if (const auto shared = field.find("shared")) {
    shared->allow({"size", "mbps", "queue_ms"});
    cohort.shared = {(*shared)["size"].whole({1, kMaxScenarioViewers}), (*shared)["mbps"].range(kMbps),
                     (*shared)["queue_ms"].range(kMilliseconds)};
  }
  if (const auto fps = field.find("decode_fps")) cohort.decode_fps = fps->range({0.01, 10'000});
  if (const auto retry = field.find("retry_ms")) cohort.retry_ms = retry->range(kMilliseconds);
  if (const auto witness = field.find("witness")) cohort.witness = witness->flag();
  return cohort;
}

ChecksSpec read_checks(const Field& field) {
  field.allow({"key_free_s", "refusals", "min_admitted", "masked", "rejoin_s"});
  ChecksSpec checks;
  if (const auto masked = field.find("masked")) checks.masked = masked->flag();
  if (const auto rejoin = field.find("rejoin_s")) checks.rejoin_s = rejoin->number({5, kSeconds.high});
  for (const Field& entry : field.optional_items("key_free_s", kMaxListEntries)) {
    const auto ends = entry.items(2, 2);
    const double from_s = ends[0].number(kSeconds);
    checks.key_free.push_back({from_s, ends[1].number({from_s, kSeconds.high})});
  }
  if (const auto refusals = field.find("refusals")) {
    checks.refusals = refusals->choice({"none", "required"}) == 0 ? ChecksSpec::Refusals::kNone
                                                                  : ChecksSpec::Refusals::kRequired;
  }
  for (const Field& entry : field.optional_items("min_admitted", kMaxListEntries)) {
    entry.allow({"at_s", "count"});
    checks.min_admitted.push_back({entry["at_s"].number(kSeconds), entry["count"].whole(kViewerCount)});
  }
  return checks;
}

}  // namespace

RelaySpan read_relay_span(const Field& field) {
  const auto ends = field.items(2, 2);
  const std::uint32_t first = ends[0].whole(kRelayIds);
  return {first, ends[1].whole({static_cast<double>(first), kRelayIds.high})};
}

void require_relays(const Field& field, RelaySpan span, const Scenario& scenario) {
  for (std::uint32_t id = span.first; id <= span.last;) {
    const auto site = std::ranges::find_if(scenario.sites, [id](const SiteSpec& each) {
      return each.relays.first <= id && id <= each.relays.last;
    });
    if (site == scenario.sites.end()) field.refuse(fmt::format("no site has relay {}", id));
    id = site->relays.last + 1;
  }
}

std::uint32_t read_lecture_of(const Field& owner, const Scenario& scenario) {
  if (!scenario.lectures.empty()) return read_reference(owner["lecture"], scenario.lectures);
  if (const auto lecture = owner.find("lecture")) lecture->refuse("the scenario has no lectures");
  return 0;
}

std::vector<LectureSpec> lectures_of(const Scenario& scenario) {
  return scenario.lectures.empty() ? std::vector{top_lecture(scenario)} : scenario.lectures;
}

Scenario parse_scenario(std::string_view text) {
  if (text.size() > kMaxScenarioBytes) throw std::runtime_error("larger than 4 MiB");
  const Field top = Field::parse(text);
  top.allow({"name", "summary", "seeds", "duration_s", "encoders", "own_certificates", "stream",
             "encoder_link", "sites", "links", "cohorts", "events", "checks", "lectures", "class_size",
             "least_mbps", "hosts"});
  Scenario scenario;
  scenario.text = text;
  scenario.name = top["name"].text();
  if (const auto summary = top.find("summary")) scenario.summary = summary->text();
  for (const Field& seed : top["seeds"].items(1, kMaxListEntries)) scenario.seeds.push_back(seed.seed());
  scenario.duration_s = top["duration_s"].number(kPeriodSeconds);
  if (const auto encoders = top.find("encoders")) scenario.encoders = encoders->whole({1, 2});
  if (const auto own = top.find("own_certificates")) scenario.own_certificates = own->flag();
  for (const Field& site : top["sites"].items(1, kMaxListEntries)) {
    scenario.sites.push_back(read_site(site, scenario.sites));
  }
  read_stream(top["stream"], scenario);
  if (const auto least = top.find("least_mbps"))
    scenario.least_mbps = least->number({kLowestAllowedMbps, 1000});
  if (const auto size = top.find("class_size")) {
    if (top.find("lectures")) size->refuse("is for a fleet of one lecture, so it cannot go with lectures");
    scenario.class_size = size->whole({1, kMaxScenarioViewers});
  }
  if (const auto lectures = top.find("lectures")) {
    for (const Field& lecture : lectures->items(1, kMaxListEntries))
      scenario.lectures.push_back(read_lecture(lecture, scenario));
  }
  scenario.encoder_link = read_encoder_link(top["encoder_link"]);
  if (const auto hosts = top.find("hosts")) scenario.hosts = read_hosts(*hosts);
  for (const std::string& name : top["links"].names())
    scenario.links.push_back(read_link(top["links"][name], name));
  for (const Field& cohort : top["cohorts"].items(0, kMaxCohorts)) {
    scenario.cohorts.push_back(read_cohort(cohort, scenario));
  }
  choose_rates(scenario);
  for (const Field& event : top.optional_items("events", kMaxListEntries)) {
    scenario.events.push_back(read_event(event, scenario));
  }
  if (const auto checks = top.find("checks")) scenario.checks = read_checks(*checks);
  return scenario;
}

Scenario load_scenario(const std::string& path) try {
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxScenarioBytes + 1, '\0');
  file.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (!file.is_open() || file.bad())
    throw std::system_error(errno, std::generic_category(), "cannot read it");
  text.resize(static_cast<std::size_t>(file.gcount()));
  return parse_scenario(text);
} catch (const std::runtime_error& error) {
  throw std::runtime_error(path + ": " + error.what());
}

}  // namespace holdfast::inline lab
