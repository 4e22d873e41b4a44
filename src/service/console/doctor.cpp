#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "core/base/terms.h"
#include "service/access/ticket.h"
#include "service/config/fitness.h"
#include "service/config/sizing.h"
#include "service/console/admin_client.h"
#include "service/console/campus_checks.h"
#include "service/console/checkup.h"
#include "service/console/console.h"
#include "service/console/layout.h"
#include "service/console/local_network.h"
#include "service/console/relay_checks.h"
#include "service/console/servers_user.h"
#include "transport/net/file_limit.h"
#include "transport/net/places.h"
#include "transport/srt/srt_url.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxChecksAtOnce = 1024;
constexpr std::size_t kFilesForACheck = 8;
// About the CPU time of one check. Started all at once, they would time one another out.
constexpr Duration kCheckSpacing = 5ms;

void check_pair(Checkup& checkup, const json& status) {
  const json& own = status.at("encoder");
  if (own.value("hears_itself", false)) {
    return checkup.fail("standby",
                        fmt::format("it runs on the other encoder's host; start it with --id {} there",
                                    own.at("other").at("id").dump()));
  }
  const bool hears_other = own.at("other").at("present") == true;
  checkup.judge(
      hears_other, "standby",
      hears_other
          ? "it hears the other encoder"
          : "it does not hear the other encoder; check that it runs, and that UDP passes between the two");
  if (own["other"].value("lacks_relays", false))
    checkup.fail("standby", "the other encoder does not hear most relays; run `holdfast doctor` on its host");
  if (own.at("leads") == true) return checkup.ok("standby", "it leads");
  if (status["source"] != "live")
    return checkup.warn("standby", "it stands by, and cannot take over until a source reaches it");
  if (own["ready"] == true) return checkup.ok("standby", "it stands by, and is ready to take over");
  checkup.fail("standby", own.value("lacks_relays", false)   ? "it stands by, but does not hear most relays"
                          : own.value("lacks_voters", false) ? "it stands by, but does not hear most voters"
                          : own.value("lacks_link", false)
                              ? "it stands by, but its own link has not been seen to carry the stream"
                              : "it stands by, but does not have the newest picture");
}

void check_voters(Checkup& checkup, const json& own, const std::vector<std::uint32_t>& in_file) {
  const std::string voters = own.at("voters").dump();
  if (own.at("voters_differ") == true) {
    checkup.fail("voters",
                 fmt::format("it has {}, and the other encoder has others; give both the same fleet.voters, "
                             "and restart the one that was wrong",
                             voters));
  } else if (own["voters"] != json(in_file)) {
    checkup.fail("voters",
                 fmt::format("it has {}, and this file gives {}, so a restart of one encoder would make the "
                             "two differ; set fleet.voters = {}, or restart both",
                             voters, json(in_file).dump(), voters));
  } else {
    checkup.ok("voters", voters);
  }
  if (own.at("keys_blocked") == true)
    checkup.fail("voters", "too few answer, so nobody can join; see `holdfast declare-dead --help`");
}

void check_roster(Checkup& checkup, const Sources& sources, const Settings& settings,
                  const std::vector<RelaySettings>& relays) {
  const json status = AdminClient(sources, settings, "").status();
  const bool is_same_protocol = status.value("protocol", 0) == kFleetProtocolVersion;
  checkup.judge(is_same_protocol, "version",
                fmt::format("{} there, {} here{}", status.value("version", ""), HOLDFAST_VERSION,
                            is_same_protocol ? "" : "; their protocols differ, so upgrade and restart it"));
  // Its figures have other names.
  if (!is_same_protocol) return;
  if (status.at("role") != "encoder") return checkup.fail("fleet", "a relay answers at encoder.admin_listen");
  // Both hosts have the same loopback address, so the other encoder may answer.
  if (status.at("encoder").at("id") != settings.encoder.index() + 1) {
    return checkup.skip("fleet", "needs its admin listener; run `holdfast doctor` on its host too");
  }
  if (settings.encoder.encoders.size() == 2 && status["encoder"].at("other").is_null()) {
    checkup.fail("standby", "it was started as a lone encoder; restart it with this file and its --id");
  } else if (settings.encoder.encoders.size() == 2) {
    check_pair(checkup, status);
    check_voters(checkup, status["encoder"], settings.encoder.voters);
  }
  for (const RelaySettings& relay : relays) {
    if (!relay.id) continue;
    const json& all = status.at("relays");
    const auto seen = std::ranges::find_if(all, [&](const json& each) { return each["id"] == *relay.id; });
    const std::string state = seen == all.end() ? "" : seen->value("state", "");
    if (seen != all.end() && seen->at("finding").value("level", "") == "bad") {
      checkup.fail("fleet", fmt::format("relay {} is {}. {}", *relay.id, state,
                                        seen->at("finding").value("text", "")));
    } else if (seen == all.end() || seen->at("present") != true) {
      checkup.fail(
          "fleet",
          fmt::format("relay {0} is not attached; run `holdfast doctor --id {0}` on its host", *relay.id));
    }
  }
  if (const std::string sound = status.at("sound").at("state"); sound == "silent" || sound == "absent")
    checkup.warn("source", "its sound is " + sound);
  checkup.ok("fleet", fmt::format("{} relays attached; the source is {}", status["fleet"]["relays"].dump(),
                                  status.value("source", "")));
}

// Any other kind needs FFmpeg, which this program does without.
void check_input(Checkup& checkup, std::string_view key, const std::string& input,
                 const std::string& passphrase) {
  if (input.empty()) return;
  if (!input.starts_with(kSrtScheme))
    return checkup.skip("settings", fmt::format("{} is not SRT, so only the encoder can try it", key));
  if (const auto url = parse_srt_url(input, passphrase); !url)
    checkup.fail("settings", fmt::format("{}: {}", key, url.error()));
}

Checkup check_encoder(const Sources& sources, Settings settings, const EncoderSettings& encoder,
                      const std::vector<RelaySettings>& relays) {
  Checkup checkup(encoder.encoders.size() == 1 ? "encoder" : fmt::format("encoder {}", encoder.index() + 1));
  settings.encoder = encoder;
  const HostPort place = parse_host_port(encoder.encoders.at(encoder.index())).value();
  if (!check_settings(checkup, [&] { require_fit(encoder); })) return checkup;
  check_settings(checkup, [&] { require_listed_voters(encoder); });
  check_input(checkup, "encoder.input", encoder.input, encoder.input_passphrase);
  check_input(checkup, "encoder.audio_input", encoder.audio_input, "");
  if (!check_name(checkup, place)) return checkup;
  check_udp(checkup, "fleet port", place, probe_fleet_port(place, settings.relay.server.fleet_secret));
  settings.relay.id.reset();
  try {
    check_roster(checkup, sources, settings, relays);
  } catch (const json::exception&) {
    checkup.fail("fleet", "its status cannot be read by this version; use its own `holdfast doctor`");
  } catch (const OtherStream& error) {
    checkup.fail("fleet", fmt::format("{}; if fleet.stream has changed, restart the encoder", error.what()));
  } catch (const OtherToken& error) {
    checkup.fail("fleet",
                 fmt::format("{}; if fleet.admin_token has changed, restart the encoder", error.what()));
  } catch (const std::exception& error) {
    checkup.skip("fleet", fmt::format("needs the encoder's admin listener: {}", error.what()));
  }
  return checkup;
}

Checkup check_file(const Sources& sources, const Settings& settings) {
  using std::filesystem::perms;
  Checkup checkup("config");
  if (sources.file.empty()) {
    checkup.skip("file", "there is none, so this checks the defaults");
  } else if (is_hidden_from_servers(sources.file)) {
    checkup.fail(
        "file",
        fmt::format("the servers' user cannot read it; run `chgrp holdfast {0} {1}; chmod g+rX {0} {1}`",
                    std::filesystem::path(kInstalledConfig).parent_path().string(), kInstalledConfig));
  } else if (!settings.relay.server.fleet_secret.empty() &&
             (std::filesystem::status(sources.file).permissions() & perms::others_read) != perms::none) {
    checkup.warn("file", "every user of this machine can read the secrets in " + sources.file.string());
  } else {
    checkup.ok("file", sources.file.string());
  }
  try {
    const Keyring keys(settings.relay.access);
  } catch (const std::runtime_error& error) {
    checkup.fail("tickets", error.what());
  }
  // There the timetable decides on these.
  if (settings.control.server.is_of_campus()) return checkup;
  if (const auto warning = layout_warning(load_listed_encoders(sources))) checkup.warn("layout", *warning);
  const Sizing sizing = size_fleet(sources);
  sizing.fit == Sizing::Fit::kOnlyWithEveryRelay
      ? checkup.warn("seats", sizing.text)
      : checkup.judge(sizing.fit != Sizing::Fit::kNot, "seats", sizing.text);
  return checkup;
}

}  // namespace

bool run_doctor(const Sources& sources, const std::string& ca_file, std::ostream& out) {
  const Settings settings = load_settings(sources);
  std::vector<RelaySettings> relays = load_listed_relays(sources);
  if (settings.relay.id || (relays.empty() && !settings.control.server.is_of_campus()))
    relays = {settings.relay};
  for (RelaySettings& relay : relays) relay.encoder_inputs = settings.relay.encoder_inputs;

  // A server that does not answer takes seconds, so they are checked side by side.
  const std::size_t at_once = std::min(kMaxChecksAtOnce, raise_file_limit() / kFilesForACheck);
  std::deque<std::future<Checkup>> running;
  int failures = 0;
  std::vector<Address> addresses;
  const auto print_down_to = [&](std::size_t count) {
    for (; running.size() > count; running.pop_front()) {
      const Checkup checkup = running.front().get();
      failures += checkup.failures();
      if (checkup.address()) addresses.push_back(*checkup.address());
      out << checkup.lines() << std::flush;
    }
  };
  running.push_back(std::async(std::launch::async, check_file, sources, settings));
  if (settings.control.server.is_of_campus()) {
    for (std::size_t place = 0; place < settings.control.server.control.size(); ++place)
      running.push_back(std::async(std::launch::async, check_control_host, settings, place));
    running.push_back(std::async(std::launch::async, check_campus, sources, settings, ca_file));
  } else {
    for (const EncoderSettings& encoder : load_listed_encoders(sources))
      running.push_back(std::async(std::launch::async, check_encoder, sources, settings, encoder, relays));
  }
  running.push_back(std::async(std::launch::async, check_students_address, settings, ca_file));
  for (const RelaySettings& relay : relays) {
    running.push_back(std::async(std::launch::async, check_relay, sources, relay, settings, ca_file));
    print_down_to(at_once);
    std::this_thread::sleep_for(kCheckSpacing);
  }
  for (const ListedRecorder& recorder : settings.recorder.listed) {
    if (!settings.relay.id)
      running.push_back(std::async(std::launch::async, check_recorder, recorder, settings, ca_file));
  }
  print_down_to(0);
  Checkup students("students");
  if (const auto warning = local_network_warning(addresses)) students.warn("addresses", *warning);
  out << students.lines();
  out << (failures == 0 ? "\nNo check failed.\n" : fmt::format("\nChecks that failed: {}.\n", failures));
  return failures == 0;
}

}  // namespace holdfast::inline service
