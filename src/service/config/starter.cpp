#include "service/config/starter.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <sstream>

#include "control/bulletin/control_key.h"
#include "core/base/terms.h"
#include "service/access/secrets.h"
#include "service/config/load.h"
#include "service/config/voters.h"
#include "transport/net/descriptor.h"
#include "transport/net/places.h"

namespace holdfast::inline service {
namespace {

// The servers' user reads the file through its group.
constexpr mode_t kMode = 0640;

constexpr std::string_view kTemplate =
    R"(# A Holdfast fleet for one course. For a room that classes share, `holdfast init --host NAME` makes a campus.
# Every server reads this same file. It holds secrets, so keep it from students.
# HOLDFAST_SECTION_KEY variables and flags override it. A relative path starts from this file's folder.

[fleet]
stream = {stream}
# The one address that students open. Any relay, or a name for several, will do.
url = {url}
# The most students that will watch at once. `holdfast doctor` says whether the relays seat them.
{class_size}
# Where relays reach the encoder, on UDP. A list of two gives it a standby.
encoder = {encoder}
{voters}# Servers take nothing from a server that lacks this.
secret = "{secret}"
# Opens the fleet page (as the password, with any user name), the metrics and `holdfast status`.
admin_token = "{admin_token}"
log_level = "info"

[access]
# The first key signs the links that `holdfast ticket` makes, and all are accepted.
signing_keys = ["{signing_key}"]
# One personal ticket may hold 4 connections at a relay for each of these.
max_devices = 2
# How long a student who came in on a good ticket may stay, even if it expires.
visit_hours = 4
# Lets a captioner post captions, and do nothing else.
caption_token = "{caption_token}"
# To accept a learning platform's JWTs, name its keys (PEM or JWKS) or its HS256 secrets, and this fleet.
# platform_public_keys = ["platform-jwks.json"]
# platform_secrets = []
# platform_issuer = "https://lms.example.edu"
# platform_audience = "holdfast-physics-101"

[encoder]
listen = {encoder_listen}
# The fleet page and metrics. Reach it by SSH, or name another address, where other hosts must use HTTPS
# and trust what `holdfast admin-certificate` prints.
admin_listen = "127.0.0.1:7401"
# What FFmpeg opens. Without it the stream is a synthetic test picture.
# input = "srt://127.0.0.1:9000?mode=listener"
# The stream's cap. Without it, this is the highest from 3.2 to 8 at which fleet.class_size fits.
# max_mbps = 8
# A class that fits at no cap is guaranteed a lower rate, but no less than this, if relay.egress_mbps is set.
# least_mbps = 0.85

# What all relays have in common. Each key may be set again under [relays.ID].
[relay]
admin_listen = "127.0.0.1:7402"
{transport}
# A relay seats as many viewers as its link and its CPU can serve at encoder.max_mbps.
{link}
# max_viewers = 500
)";

constexpr std::string_view kControlHead =
    "# A Holdfast campus, for its control hosts alone: whoever has this file can sign students' links.\n";
constexpr std::string_view kHostsHead =
    "# A Holdfast campus, for its pool and ingest hosts: whoever has this file can make presenters' keys.\n";
constexpr std::string_view kRelaysHead =
    "# A Holdfast campus, for its relays and recorders. It holds secrets, so keep it from students.\n";

constexpr std::string_view kCampusTemplate =
    R"(# HOLDFAST_SECTION_KEY variables and flags override it. A relative path starts from this file's folder.

[fleet]
# The one address that students open. Any relay, or a name for several, will do.
url = {url}
# Servers take nothing from a server that lacks this.
secret = "{secret}"
# Opens the fleet page (as the password, with any user name), the metrics and `holdfast status`.
admin_token = "{admin_token}"

# What all agents have in common. Each key may be set again under [agents.ID].
[agent]
# How many lectures a host can encode at once. By default it is one for 1.75 cores.
# max_leaders = 8

# What all relays have in common. Each key may be set again under [relays.ID].
[relay]
admin_listen = "127.0.0.1:7402"
{transport}
{link}
{hosts}
[control]
address = [{addresses}]
# Hosts follow the plans, and relays take the links, that one of these keys has signed.
public_keys = ["{public_key}"]
)";

constexpr std::string_view kInputSecret = R"(# Opens the lectures' inputs, and goes into presenters' keys.
input_secret = "{}"
)";

constexpr std::string_view kControlKeys = R"(listen = {listen}
# The first signs.
signing_keys = ["{signing_key}"]
# Lets its holder change the timetable and make links.
token = "{token}"
# Without it the timetable is a SQLite file in fleet.state_dir.
{database}
)";

constexpr std::string_view kWithCertificate = R"(# Servers reach each other here, on UDP.
fleet_listen = {}
# A chain that is good for the host of fleet.url and for this relay's own name.
certificate = "fullchain.pem"
private_key = "privkey.pem")";

constexpr std::string_view kOnLoopback = R"(# Browsers need HTTPS anywhere but on loopback.
# certificate = "fullchain.pem"
# private_key = "privkey.pem")";

std::string quote(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value(text), toml::format_flags::none);
  return out.str();
}

HostPort place_of(std::string_view flag, const std::string& text, std::uint16_t default_port) {
  const auto place = parse_advertised(text, default_port);
  if (!place) throw std::invalid_argument(fmt::format("{}: {}", flag, place.error()));
  if (place->port == 0 || is_wildcard(*place)) {
    throw std::invalid_argument(fmt::format("{}: needs an address that others can reach", flag));
  }
  return *place;
}

bool is_ipv6(const HostPort& place) {
  return place.host.find(':') != std::string::npos;
}

// A name may have only an AAAA record. If it has both kinds, Chromium dials WebTransport on IPv6 alone.
bool may_be_ipv6(const HostPort& place) {
  return is_ipv6(place) || (!is_loopback(place) && !parse_address(format_host_port(place)));
}

bool is_same_host(const HostPort& one, const HostPort& other) {
  return one.host == other.host || (is_loopback(one) && is_loopback(other));
}

// On every address of the family of `place`. IPv6 takes in IPv4.
std::string listen_everywhere(const HostPort& place, std::uint16_t port) {
  return quote(format_host_port({may_be_ipv6(place) ? "::" : "0.0.0.0", port}));
}

// At `place`, with a socket that can also reach `peer`.
std::string listen_for(const HostPort& place, const HostPort& peer) {
  return is_loopback(place) ? quote(format_host_port(place))
                            : listen_everywhere(may_be_ipv6(peer) ? peer : place, place.port);
}

std::string standby_section(const HostPort& encoder, const HostPort& standby) {
  return fmt::format(
      "\n# Start the two with `holdfast encoder --id 1` and `--id 2`. Any key of [encoder] may be set again "
      "for one.\n"
      "[encoders.2]\nlisten = {}\n{}",
      listen_for(standby, encoder),
      is_same_host(standby, encoder) ? "admin_listen = \"127.0.0.1:7399\"\n" : "");
}

std::string voters_lines(std::size_t relay_count) {
  std::vector<ListedRelay> relays;
  for (std::uint32_t id = 1; id <= relay_count; ++id) relays.push_back({.id = id});
  return fmt::format(
      "# While one encoder is lost, the other needs most of these relays to let students join. Spread them "
      "over\n"
      "# three sites, and give both encoders the same list. `holdfast doctor` checks both.\n"
      "voters = [{}]\n",
      fmt::join(spread_voters(relays), ", "));
}

std::vector<HostPort> places_of(std::string_view flag, const std::vector<std::string>& texts,
                                std::uint16_t default_port) {
  std::vector<HostPort> places;
  for (const std::string& text : texts) {
    const HostPort place = place_of(flag, text, default_port);
    if (std::ranges::count(places, place) > 0)
      throw std::invalid_argument(fmt::format("{}: {} is given twice", flag, text));
    places.push_back(place);
  }
  return places;
}

std::string url_of(const FleetPlan& plan, const HostPort& relay) {
  std::string url = (is_loopback(relay) ? "http://" : "https://") + format_host_port(relay);
  if (!is_loopback(relay) && url.ends_with(":443")) url.resize(url.rfind(':'));
  if (!plan.url.empty()) url = plan.url;
  load_settings({.flags = {{"fleet.stream", plan.stream}, {"fleet.url", url}}});
  return url;
}

// A relay's socket must reach `peer`.
std::string relay_transport(const HostPort& relay, const HostPort& peer) {
  return is_loopback(relay) ? std::string(kOnLoopback)
                            : fmt::format(kWithCertificate, listen_everywhere(peer, 7403));
}

std::string link_lines(double egress_mbps) {
  return "# What its link is sure to carry, in Mbit/s. Without it that is taken to be 1000, and to seat up "
         "to 250.\n" +
         (egress_mbps > 0 ? fmt::format("egress_mbps = {}", egress_mbps) : "# egress_mbps = 10000");
}

std::string_view certificate_for(const HostPort& host) {
  return is_loopback(host) ? "" : "certificate = \"fullchain.pem\"\nprivate_key = \"privkey.pem\"\n";
}

std::string relay_sections(const std::vector<HostPort>& relays, const HostPort& peer,
                           std::size_t first_port = 7402) {
  std::string text;
  for (std::size_t i = 0; i < relays.size(); ++i) {
    text += fmt::format("\n[relays.{}]\nlisten = {}\nadvertise = {}\n# site = \"north\"\n", i + 1,
                        listen_for(relays[i], relays[i]), quote(format_host_port(relays[i])));
    if (std::ranges::count_if(relays, std::bind_front(is_same_host, relays[i])) == 1) continue;
    text += fmt::format("admin_listen = \"127.0.0.1:{}\"\n", first_port + 2 * i);
    if (!is_loopback(relays.front()))
      text += fmt::format("fleet_listen = {}\n", listen_everywhere(peer, first_port + 1 + 2 * i));
  }
  return text;
}

std::string recorder_sections(const FleetPlan& plan) {
  const std::vector<HostPort> recorders = places_of("--recorder", plan.recorders, 8443);
  std::string text;
  for (auto each = recorders.begin(); each != recorders.end(); ++each) {
    if (std::any_of(recorders.begin(), each, [&](const HostPort& other) { return other.host == each->host; }))
      throw std::invalid_argument("--recorder: two on one host would be lost together");
    text += fmt::format("\n[recorders.{}]\naddress = {}\nlisten = {}\nadvertise = {}\n{}# keep_days = 180\n",
                        each - recorders.begin() + 1, quote(format_host_port({each->host, 7405})),
                        listen_for(*each, *each), quote(format_host_port(*each)), certificate_for(*each));
  }
  return text;
}

// What every host needs, and what only control hosts add to it.
std::pair<std::string, std::string> campus_texts(const FleetPlan& plan) {
  if (plan.relays.empty() || plan.agents.empty())
    throw std::invalid_argument("--control needs --relay and --agent too");
  if (plan.controls.size() > 1 && !plan.database.starts_with("postgres"))
    throw std::invalid_argument("several control hosts need --database, with a postgresql:// URL");
  const std::vector<HostPort> controls = places_of("--control", plan.controls, 7404);
  const std::vector<HostPort> relays = places_of("--relay", plan.relays, 443);
  const std::vector<HostPort> agents = places_of("--agent", plan.agents, 7500);
  std::vector<HostPort> ingests = places_of("--ingest", plan.ingests, 9000);
  std::vector<std::string> addresses;
  for (const HostPort& control : controls) {
    addresses.push_back(quote(format_host_port(control)));
    if (plan.ingests.empty()) ingests.push_back({control.host, 9000});
  }
  // The pool's hosts are the only others whose file can make presenters' keys.
  if (plan.ingests.empty() && ingests.size() == 1) {
    const auto others = agents | std::views::reverse;
    const auto spare = std::ranges::find_if_not(others, std::bind_front(is_same_host, ingests.front()));
    if (spare != others.end()) ingests.push_back({spare->host, 9000});
  }
  load_settings(
      {.flags = {{"control.address",
                  fmt::format("{}", fmt::join(controls | std::views::transform(format_host_port), ","))}}});
  // Relays that share a host leave control's port free.
  std::string hosts = relay_sections(relays, agents.front(), 7410);
  for (std::size_t i = 0; i < agents.size(); ++i) {
    hosts += fmt::format("\n[agents.{}]\naddress = {}\n# site = \"north\"\n", i + 1,
                         quote(format_host_port(agents[i])));
  }
  for (std::size_t i = 0; i < ingests.size(); ++i) {
    hosts += fmt::format("\n[ingests.{}]\nlisten = {}\nadvertise = {}\n", i + 1,
                         listen_for(ingests[i], ingests[i]), quote(format_host_port(ingests[i])));
    hosts += certificate_for(ingests[i]);
  }
  hosts += recorder_sections(plan);
  const std::string signing_key = make_secret();
  return {
      fmt::format(kCampusTemplate, fmt::arg("url", quote(url_of(plan, relays.front()))),
                  fmt::arg("secret", make_secret()), fmt::arg("admin_token", make_secret()),
                  fmt::arg("transport", relay_transport(relays.front(), agents.front())),
                  fmt::arg("link", link_lines(plan.egress_mbps)), fmt::arg("hosts", hosts),
                  fmt::arg("addresses", fmt::to_string(fmt::join(addresses, ", "))),
                  fmt::arg("public_key", ControlKey(signing_key).public_key())),
      fmt::format(kControlKeys, fmt::arg("listen", listen_for(controls.front(), controls.front())),
                  fmt::arg("signing_key", signing_key), fmt::arg("token", make_secret()),
                  fmt::arg("database", plan.database.empty()
                                           ? R"(# database = "postgresql://holdfast@db.example.edu/holdfast")"
                                           : "database = " + quote(plan.database)))};
}

std::string starter_text(const FleetPlan& plan) {
  if (plan.encoder.empty() != plan.relays.empty()) {
    throw std::invalid_argument("--encoder and --relay go together");
  }
  const HostPort encoder = place_of("--encoder", plan.encoder.empty() ? "127.0.0.1" : plan.encoder, 7400);
  const auto standby =
      plan.standby.empty() ? std::nullopt : std::optional(place_of("--standby", plan.standby, 7400));
  if (standby && plan.encoder.empty()) throw std::invalid_argument("--standby needs --encoder too");
  if (standby == encoder) throw std::invalid_argument("--standby: is the same as --encoder");
  if (standby && (is_loopback(encoder) != is_loopback(*standby) ||
                  (is_loopback(encoder) && is_ipv6(encoder) != is_ipv6(*standby)))) {
    throw std::invalid_argument("--standby: a loopback address reaches only another of its own family");
  }
  // A relay's socket must reach both.
  const HostPort widest = standby && may_be_ipv6(*standby) ? *standby : encoder;
  std::vector<HostPort> relays = places_of("--relay", plan.relays, 443);
  if (relays.empty()) relays.push_back({"127.0.0.1", 4433});

  const std::string url = url_of(plan, relays.front());

  std::string text =
      fmt::format(kTemplate, fmt::arg("stream", quote(plan.stream)), fmt::arg("url", quote(url)),
                  fmt::arg("encoder", standby ? fmt::format("[{}, {}]", quote(format_host_port(encoder)),
                                                            quote(format_host_port(*standby)))
                                              : quote(format_host_port(encoder))),
                  fmt::arg("voters", standby ? voters_lines(relays.size()) : ""),
                  fmt::arg("encoder_listen", listen_for(encoder, widest)), fmt::arg("secret", make_secret()),
                  fmt::arg("admin_token", make_secret()), fmt::arg("signing_key", make_secret()),
                  fmt::arg("caption_token", make_secret()),
                  fmt::arg("class_size", plan.class_size > 0 ? fmt::format("class_size = {}", plan.class_size)
                                                             : "# class_size = 300"),
                  fmt::arg("link", link_lines(plan.egress_mbps)),
                  fmt::arg("transport", relay_transport(relays.front(), widest)));
  if (standby) text += standby_section(encoder, *standby);
  return text + relay_sections(relays, widest) + recorder_sections(plan);
}

void write_new_file(const std::filesystem::path& file, const std::string& text) {
  if (file.has_parent_path()) std::filesystem::create_directories(file.parent_path());
  const Descriptor out(check_system(::open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, kMode),
                                    "cannot create " + file.string()));
  // The umask may have cut the mode. A file system that has no modes refuses this, and does no harm.
  ::fchmod(out.get(), kMode);
  if (const ssize_t written = ::write(out.get(), text.data(), text.size()); written != std::ssize(text)) {
    const int error = written < 0 ? errno : ENOSPC;
    std::filesystem::remove(file);
    throw std::system_error(error, std::generic_category(), file.string());
  }
}

}  // namespace

void write_starter_config(const std::filesystem::path& file, const FleetPlan& plan) {
  if (plan.controls.empty()) {
    if (!plan.agents.empty() || !plan.ingests.empty() || !plan.database.empty())
      throw std::invalid_argument("--agent, --ingest and --database need --control");
    return write_new_file(file, starter_text(plan));
  }
  const auto [shared, of_control] = campus_texts(plan);
  const std::string of_pool = shared + fmt::format(kInputSecret, make_secret());
  std::vector<std::filesystem::path> written;
  try {
    for (const auto& [path, text] :
         {std::pair{file, fmt::format("{}{}{}", kControlHead, of_pool, of_control)},
          {hosts_file_beside(file), std::string(kHostsHead) + of_pool},
          {relays_file_beside(file), std::string(kRelaysHead) + shared}}) {
      write_new_file(path, text);
      written.push_back(path);
    }
  } catch (const std::system_error&) {
    for (const std::filesystem::path& path : written) std::filesystem::remove(path);
    throw;
  }
}

std::filesystem::path relays_file_beside(const std::filesystem::path& file) {
  return file.parent_path() / "relays.toml";
}

std::filesystem::path hosts_file_beside(const std::filesystem::path& file) {
  return file.parent_path() / "hosts.toml";
}

}  // namespace holdfast::inline service
