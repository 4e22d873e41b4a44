#include "admin/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace holdfast {
namespace {

using enum Level;

constexpr double kLossyServerLink = 0.05;
constexpr Duration kOldCommonFrame = 4s;
constexpr std::size_t kLastingSamples = 3;
// Joiners are guests for a few seconds, so a crowd of them is no fault until it lasts.
constexpr std::size_t kLastingGuestSamples = 8;
// One or two viewers say nothing about a relay.
constexpr std::uint32_t kTellingViewers = 3;

std::string count_of(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

bool is_mostly_lossy(const Load& load) {
  return load.lossy * 2 > viewers(load);
}

// Tells a crash from a drain, after which nobody freezes.
bool dropped_its_viewers(const FleetWatch& watch, const WatchedRelay& relay) {
  const std::uint64_t freezes_around =
      watch.recent(&FleetSample::freezes, relay.lost_ago + kLastingSamples) -
      watch.recent(&FleetSample::freezes, relay.lost_ago - std::min(relay.lost_ago, kLastingSamples));
  return relay.lost_viewers >= kTellingViewers && freezes_around * 4 >= relay.lost_viewers;
}

Finding diagnose_source(const FleetWatch& watch) {
  switch (watch.status().source) {
    case SourceState::kNotStarted:
      return {"source", kWarning, "Waiting for the source's first picture."};
    case SourceState::kDisconnected:
      return {"source", kBad, "The source is disconnected. Check the lecturer's machine and its link."};
    case SourceState::kEnded:
      return {"source", kWarning, "The source has ended."};
    case SourceState::kLive:
      break;
  }
  const std::uint64_t made = watch.recent(&FleetSample::frames, kLastingSamples);
  const std::uint64_t skipped = watch.recent(&FleetSample::skipped, kLastingSamples);
  if (watch.history().size() <= 2 * kLastingSamples) return {"source", kGood, "Live, and just started."};
  if (made == 0) return {"source", kBad, "The source is connected, but no frame has been made for 3 s."};
  if (skipped * 2 > made) {
    return {"source", kWarning,
            fmt::format(
                "The encoder skips {}% of captures. It lacks CPU, or max_mbps is too low for this screen.",
                100 * skipped / (made + skipped))};
  }
  return {"source", kGood, fmt::format("Live, at {} frames a second.", (made + 1) / kLastingSamples)};
}

Finding diagnose_relays(const FleetWatch& watch) {
  const EncoderStatus& status = watch.status();
  if (status.children.empty()) {
    return {"relays", kBad,
            "No relay is attached. Check that they run, and their fleet.encoder and fleet.secret."};
  }
  const auto is_lossy = [](const ChildStatus& child) { return child.loss > kLossyServerLink; };
  if (status.children.size() > 1 && std::ranges::all_of(status.children, is_lossy)) {
    return {"relays", kBad, "Every relay loses packets from the encoder, so suspect the encoder's own link."};
  }
  Finding worst{"relays", kGood, count_of(status.fleet.relays, "relay") + " attached, and keeping up."};
  std::size_t troubled = 0;
  for (const auto& [id, relay] : watch.relays()) {
    const Finding finding = diagnose(watch, relay);
    if (finding.level == kGood || std::string_view(finding.area) != "relays") continue;
    ++troubled;
    if (finding.level > worst.level)
      worst = {"relays", finding.level, fmt::format("Relay {}: {}", raw(id), finding.text)};
  }
  if (troubled > 1) worst.text += fmt::format(" Also in trouble: {} more.", troubled - 1);
  if (troubled == 0 && status.fleet.members > 0 && status.common_age > kOldCommonFrame &&
      diagnose_source(watch).level == kGood) {
    return {"relays", kWarning,
            fmt::format("No frame has been common for {:.0f} s.", to_seconds(status.common_age))};
  }
  return worst;
}

// The site that has most of the lossy viewers, if they are at least twice as common there as elsewhere.
std::string worst_site(const EncoderStatus& status) {
  std::map<std::string, Load> sites;
  for (const ChildStatus& child : status.children) {
    sites[child.site].members += viewers(child.load);
    sites[child.site].lossy += child.load.lossy;
  }
  for (const auto& [site, load] : sites) {
    const double others = static_cast<double>(viewers(status.fleet)) - load.members;
    const double lossy_others = static_cast<double>(status.fleet.lossy) - load.lossy;
    if (!site.empty() && others > 0 && load.lossy > lossy_others &&
        load.lossy * others >= 2 * lossy_others * load.members) {
      return fmt::format(" Most are at {}.", site);
    }
  }
  return "";
}

Finding diagnose_links(const FleetWatch& watch, bool is_upstream_sound) {
  const Load& fleet = watch.status().fleet;
  if (viewers(fleet) == 0) return {"links", kGood, "Nobody is watching."};
  const std::uint64_t freezes = watch.recent(&FleetSample::freezes);
  std::string text = fmt::format("{} of {} lose over 5% of packets on their own links.", fleet.lossy,
                                 count_of(viewers(fleet), "viewer"));
  if (fleet.lossy > 0) text += worst_site(watch.status());
  const bool causes_freezes = is_upstream_sound && freezes > 0;
  if (causes_freezes)
    text += fmt::format(" {} in 10 s, with a sound source and relays.", count_of(freezes, "freeze"));
  if (causes_freezes && freezes >= std::max(viewers(fleet) / 4, kTellingViewers))
    return {"links", kBad, text};
  const bool is_widespread = is_mostly_lossy(fleet) || (causes_freezes && freezes * 50 >= viewers(fleet));
  return {"links", is_widespread ? kWarning : kGood, text};
}

Finding diagnose_capacity(const FleetWatch& watch) {
  const Load& fleet = watch.status().fleet;
  const std::uint64_t refusals = watch.recent(&FleetSample::refusals);
  const bool is_tight = std::uint64_t{fleet.free_seats} * 9 < viewers(fleet);
  std::string text = count_of(fleet.free_seats, "free seat") + '.';
  if (refusals > 0) text += fmt::format(" {} refused in 10 s.", count_of(refusals, "join"));
  if (is_tight) text += " Add a relay.";
  if (is_tight && refusals > 0) return {"capacity", kBad, text};
  return {"capacity", is_tight || refusals > 0 ? kWarning : kGood, text};
}

}  // namespace

Finding diagnose(const FleetWatch& watch, const WatchedRelay& relay) {
  const ChildStatus& status = relay.status;
  const std::uint32_t watching = viewers(status.load);
  if (relay.absent_for > 0) {
    return {"relays", watching > 0 ? kWarning : kGood,
            fmt::format("Gone for {} s, last seen with {}.", relay.absent_for, count_of(watching, "viewer"))};
  }
  if (dropped_its_viewers(watch, relay)) {
    return {"relays", kWarning,
            fmt::format("It dropped {} viewers {} s ago, and is back.", relay.lost_viewers, relay.lost_ago)};
  }
  if (status.loss > kLossyServerLink) {
    return {"relays", status.loss > 3 * kLossyServerLink ? kBad : kWarning,
            fmt::format("Its link to the encoder loses {:.0f}% of packets.", 100 * status.loss)};
  }
  if (diagnose_source(watch).level == kBad) return {"relays", kGood, ""};
  if (relay.uncounted_for >= kLastingSamples)
    return {"relays", kBad, "Its reports are late, so it is not counted."};
  if (is_mostly_lossy(status.load)) return {"links", kWarning, "Most of its viewers are on lossy links."};
  if (watching < kTellingViewers) return {"relays", kGood, ""};
  if (relay.mostly_guests_for >= kLastingGuestSamples) {
    return {"relays", kBad, "Most of its viewers trail, on links that are clean."};
  }
  const std::uint64_t freezes = std::reduce(relay.recent_freezes.begin(), relay.recent_freezes.end());
  const std::uint64_t others =
      viewers(watch.status().fleet) - std::min(watching, viewers(watch.status().fleet));
  const std::uint64_t other_freezes =
      watch.recent(&FleetSample::freezes) - std::min(freezes, watch.recent(&FleetSample::freezes));
  if (freezes >= watching && freezes * others > 4 * other_freezes * watching) {
    return {"relays", kWarning, "Its viewers freeze far more than other relays', on links that are clean."};
  }
  return {"relays", kGood, ""};
}

std::array<Finding, 4> diagnose(const FleetWatch& watch) {
  const Finding source = diagnose_source(watch);
  const Finding relays = diagnose_relays(watch);
  // A pause of the source still shows in viewers' freezes for a while after it ends.
  const auto& history = watch.history();
  const auto recent =
      history.end() - static_cast<std::ptrdiff_t>(std::min(kRecentSamples + 2, history.size()));
  const bool had_pause = std::ranges::count(recent, history.end(), 0U, &FleetSample::frames) > 0;
  const bool is_upstream_sound = source.level == kGood && relays.level == kGood && !had_pause;
  return {source, relays, diagnose_links(watch, is_upstream_sound), diagnose_capacity(watch)};
}

}  // namespace holdfast
