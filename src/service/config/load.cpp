#include "service/config/load.h"

#include <fmt/format.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <fstream>
#include <utility>

#include "core/base/least_rate.h"
#include "service/config/dotted_keys.h"
#include "service/config/neighbours.h"
#include "service/config/sizing.h"
#include "service/config/voters.h"
#include "transport/net/places.h"
#include "transport/net/quoting.h"

namespace holdfast::inline service {
namespace {

constexpr std::size_t kMaxFileBytes = std::size_t{1} << 20;
// Time for a sender to call again by itself, and too little for one class to follow another.
constexpr double kLongestBreakS = 30;

// Puts `where` in front of what `apply` throws.
template <typename Apply>
void at(const std::string& where, Apply apply) {
  try {
    apply();
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(where + ": " + error.what());
  }
}

// A quoted TOML key may hold a line break.
std::string one_line(std::string_view text) {
  std::string line(text.substr(0, 64));
  std::ranges::replace_if(line, [](unsigned char c) { return c < ' '; }, '?');
  return line;
}

// Editors and web pages put these in unseen, and the parser tells only of what they lead to.
std::optional<std::string_view> find_typography(std::string_view line) {
  const auto has = [&](std::string_view mark) { return line.find(mark) != std::string_view::npos; };
  if (has("\u201c") || has("\u201d") || has("\u201e") || has("\u2018") || has("\u2019")) {
    return R"(this line has curly quotes; TOML needs straight ones, as in "text")";
  }
  if (has("\u00a0") || has("\u200b") || has("\ufeff"))
    return "this line has a no-break space or an invisible mark";
  return std::nullopt;
}

std::string explain(const toml::parse_error& error, std::string_view text) {
  const auto [line, column] = error.source().begin;
  if (text.starts_with("\ufeff")) text.remove_prefix(3);
  for (std::size_t passed = 1; passed < line; ++passed) text.remove_prefix(text.find('\n') + 1);
  std::string cause(error.description());
  // What the parser quotes may be part of a secret that lost its quotes.
  cause.resize(std::min(cause.find(", saw"), cause.size()));
  if (cause.find("value type") != std::string::npos) cause = "text needs quotes around it";
  if (cause.find(" integer: '") != std::string::npos ||
      cause.find("floating-point: '") != std::string::npos) {
    cause = "this is no number that fits; text needs quotes around it";
  }
  if (cause.find("string: unescaped control") != std::string::npos) {
    cause = "text must end on the line where it starts, and hold no control character";
  }
  // As in "cannot redefine existing table 'name'".
  if (const std::size_t quote = cause.find(" '");
      quote != std::string::npos && cause.size() - quote > kMinSecretBytes) {
    cause.resize(quote);
  }
  if (const auto mark = find_typography(text.substr(0, text.find_first_of("#\n")))) cause = *mark;
  return fmt::format("line {}, column {}: {}", line, column, cause);
}

// Whose own sections apply.
struct Reader {
  std::optional<std::uint32_t> relay;
  std::optional<std::uint32_t> encoder;
  std::optional<std::uint32_t> agent;
  std::optional<std::uint32_t> ingest;
  std::optional<std::uint32_t> recorder;
};

class ConfigFile {
 public:
  using Servers = std::map<std::uint32_t, const toml::table*>;

  explicit ConfigFile(std::filesystem::path path) : path_(std::move(path)) {
    if (path_.empty()) return;
    at(path_.string(), [&] { root_ = parse(read()); });
    for (const auto& [name, node] : root_) {
      at(where(name, name.str()), [&, section = name.str(), table = node.as_table()] {
        if (std::ranges::count(kSections, section) == 0) {
          throw std::invalid_argument(fmt::format("is none of the sections {}", fmt::join(kSections, ", ")));
        }
        if (table == nullptr)
          throw std::invalid_argument(fmt::format("must be a section, as in [{}]", section));
      });
    }
    relays_ = list_servers(root_, "relay", 0, UINT32_MAX - 1);
    encoders_ = list_servers(root_, "encoder", 1, 2);
    agents_ = list_servers(root_, "agent", 1, kMaxPoolHostId);
    ingests_ = list_servers(root_, "ingest", 1, kMaxPoolHostId);
    recorders_ = list_servers(root_, "recorder", 1, kMaxPoolHostId);
  }

  [[nodiscard]] const Servers& relays() const { return relays_; }
  [[nodiscard]] const Servers& recorders() const { return recorders_; }

  void apply(const std::vector<Key>& keys, const Reader& reader) const {
    for (const std::string_view section : kSections) {
      const toml::table* table = root_[section].as_table();
      if (table != nullptr && (section == "access" || !section.ends_with('s')))
        apply(keys, *table, section, section);
    }
    if (reader.relay && relays_.contains(*reader.relay)) {
      apply(keys, *relays_.at(*reader.relay), "relay", fmt::format("relays.{}", *reader.relay));
    }
    if (const auto own = encoders_.find(reader.encoder.value_or(1)); own != encoders_.end()) {
      apply(keys, *own->second, "encoder", fmt::format("encoders.{}", own->first));
    }
    if (const auto own = agents_.find(reader.agent.value_or(0)); own != agents_.end())
      apply(keys, *own->second, "agent", fmt::format("agents.{}", own->first));
    if (const auto own = ingests_.find(reader.ingest.value_or(1)); own != ingests_.end())
      apply(keys, *own->second, "ingest", fmt::format("ingests.{}", own->first));
    if (const auto own = recorders_.find(reader.recorder.value_or(0)); own != recorders_.end())
      apply(keys, *own->second, "recorder", fmt::format("recorders.{}", own->first));
  }

  void check_pool_hosts() const {
    Settings unused;
    for (const auto& [id, table] : agents_) apply(bind_keys(unused), {.agent = id});
    for (const auto& [id, table] : ingests_) apply(bind_keys(unused), {.ingest = id});
  }

  [[nodiscard]] std::vector<std::string> hosts() const {
    std::vector<std::string> names;
    for (const auto& [kind, servers] : {std::pair{"relay", &relays_},
                                        {"agent", &agents_},
                                        {"ingest", &ingests_},
                                        {"recorder", &recorders_}}) {
      for (const auto& [id, table] : *servers) names.push_back(fmt::format("{}-{}", kind, id));
    }
    return names;
  }

 private:
  static constexpr std::array<std::string_view, 14> kSections{
      "fleet",  "access", "lti",    "control", "encoder", "encoders", "relay",
      "relays", "agent",  "agents", "ingest",  "ingests", "recorder", "recorders"};

  [[nodiscard]] std::string read() const {
    std::ifstream stream(path_, std::ios::binary);
    std::string text(kMaxFileBytes + 1, '\0');
    stream.read(text.data(), static_cast<std::streamsize>(text.size()));
    if (!stream.is_open() || stream.bad())
      throw std::invalid_argument(std::generic_category().message(errno));
    if (!stream.eof()) throw std::invalid_argument("is larger than 1 MiB");
    text.resize(static_cast<std::size_t>(stream.gcount()));
    if (text.find('\0') != std::string::npos)
      throw std::invalid_argument("is not UTF-8 text; save it as UTF-8");
    return text;
  }

  static toml::table parse(std::string_view text) try {
    refuse_long_dotted_keys(text);
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw std::invalid_argument(explain(error, text));
  }

  [[nodiscard]] std::string where(const toml::key& key, std::string_view name) const {
    return fmt::format(
        "{}: line {}: {}", path_.string(), key.source().begin.line,
        may_be_secret(key.str()) ? "this name (not shown, since it may be a secret)" : one_line(name));
  }

  [[nodiscard]] Servers list_servers(const toml::table& parent, std::string_view role, std::uint32_t least,
                                     std::uint32_t most) const {
    Servers servers;
    const toml::table* sections = parent[fmt::format("{}s", role)].as_table();
    if (sections == nullptr) return servers;
    for (const auto& [name, node] : *sections) {
      std::uint32_t id = 0;
      std::from_chars(name.begin(), name.end(), id);
      if (!node.is_table() || name.str() != std::to_string(id) || id < least || id > most) {
        throw std::invalid_argument(fmt::format(
            "{0}: must be a section named by the {1}'s number, as in [{1}s.1]{2}",
            where(name, fmt::format("{}s.{}", role, name.str())), role, most == 2 ? " or [encoders.2]" : ""));
      }
      servers[id] = node.as_table();
    }
    return servers;
  }

  void apply(const std::vector<Key>& keys, const toml::table& table, std::string_view section,
             std::string_view title) const {
    for (const auto& [name, node] : table) {
      at(where(name, fmt::format("{}.{}", title, name.str())),
         [&, key = name.str(), &value = node] { assign(find_key(keys, section, key), value); });
    }
  }

  static const Key& find_key(const std::vector<Key>& keys, std::string_view section, std::string_view name) {
    if (name == "id") {
      throw std::invalid_argument(
          fmt::format("the fleet shares this file, so give each {} its --id", section));
    }
    std::vector<std::string_view> known;
    for (const Key& key : keys) {
      if (key.section != section || key.name == "id") continue;
      if (key.name == name) return key;
      known.push_back(key.name);
    }
    throw std::invalid_argument(fmt::format("unknown key; this section has {}", fmt::join(known, ", ")));
  }

  void assign(const Key& key, const toml::node& value) const {
    if (key.is_number()) {
      if (value.is_string()) throw std::invalid_argument("must be a number, with no quotes");
      key.set_number(value.is_number() ? value.value_or<double>(NAN) : NAN);
    } else if (key.is_id_list()) {
      std::vector<double> numbers(value.is_array() ? 0 : 1, NAN);
      if (const toml::array* items = value.as_array()) {
        for (const toml::node& item : *items)
          numbers.push_back(item.is_number() ? item.value_or<double>(NAN) : NAN);
      }
      key.set_ids(numbers);
    } else if (key.is_list() && (value.is_array() || key.form != Form::kPeer)) {
      if (!value.is_array()) throw std::invalid_argument(R"(must be a list, as in ["one", "two"])");
      std::vector<std::string> texts;
      for (const toml::node& item : *value.as_array()) texts.push_back(text_of(key, item));
      key.set_list(texts);
    } else {
      key.set(text_of(key, value));
    }
  }

  [[nodiscard]] std::string text_of(const Key& key, const toml::node& value) const {
    if (!value.is_string()) throw std::invalid_argument("must be text in quotes");
    const std::string& text = value.as_string()->get();
    const bool is_path = (key.form == Form::kPath && text.find("://") == std::string::npos) ||
                         (key.form == Form::kInput && names_a_file(text));
    return is_path && !text.empty() ? (path_.parent_path() / text).string() : text;
  }

  // Every URL, device and display has a colon, and so may a file's name.
  [[nodiscard]] bool names_a_file(const std::string& input) const {
    std::error_code ignored;
    if (input.find(':') == std::string::npos) return input != "-" && input != "demo";
    return std::filesystem::exists(path_.parent_path() / input, ignored);
  }

  std::filesystem::path path_;
  toml::table root_;
  Servers relays_;
  Servers encoders_;
  Servers agents_;
  Servers ingests_;
  Servers recorders_;
};

void apply_overrides(const std::vector<Key>& keys, const Sources& sources) {
  for (const auto& entry : sources.variables) {
    const std::string& name = entry.first;
    const auto key = std::ranges::find(keys, name, &Key::variable);
    if (key != keys.end()) {
      at(name, [&] { key->set(entry.second); });
    } else if (std::ranges::any_of(keys, [&](const Key& known) {
                 return name.starts_with(Key{.section = known.section}.variable());
               })) {
      throw std::invalid_argument(one_line(name) + ": unknown setting");
    }
  }
  for (const Key& key : keys) {
    const auto flag = sources.flags.find(key.dotted());
    if (flag != sources.flags.end()) at(key.flag(), [&] { key.set(flag->second); });
  }
}

// That of a systemd unit, or else one beside the config file.
std::string default_state_dir(const Sources& sources) {
  if (const auto given = sources.variables.find("STATE_DIRECTORY"); given != sources.variables.end())
    return given->second.substr(0, given->second.find(':'));
  const std::string file = sources.file.string();
  const bool is_on_no_disk = file.empty() || file.starts_with("/proc/") || file.starts_with("/dev/");
  return is_on_no_disk ? "" : file + ".state";
}

// With no certificate beyond loopback, a proxy ends TLS.
std::string url_of(const RecorderSettings& recorder) {
  const std::string& named = recorder.advertise.empty() ? recorder.listen : recorder.advertise;
  const HostPort listen = parse_host_port(recorder.listen).value();
  const HostPort place = parse_advertised(named, listen.port).value_or(listen);
  return (recorder.certificate.empty() && is_loopback(place) ? "http://" : "https://") +
         format_host_port(place);
}

Settings merge(const ConfigFile& file, const Sources& sources, const Reader& reader) {
  Settings settings;
  const std::vector<Key> keys = bind_keys(settings);
  settings.encoder.max_mbps = 0;  // until it is set, or chosen to suit the fleet
  const double usual_ends_after_s = std::exchange(settings.encoder.ends_after_s, -1);
  file.apply(keys, reader);
  apply_overrides(keys, sources);
  if (settings.encoder.ends_after_s < 0) {
    settings.encoder.ends_after_s = usual_ends_after_s;
    settings.encoder.longest_break_s = kLongestBreakS;
  }
  settings.relay.class_size = settings.class_size;
  if (settings.relay.server.state_dir.empty()) settings.relay.server.state_dir = default_state_dir(sources);
  settings.relay.id = reader.relay;
  settings.relay.access.control_keys = settings.relay.server.control_keys;
  settings.relay.page_url = settings.control.page_url = settings.url;
  settings.encoder.id = reader.encoder;
  settings.encoder.encoders = settings.relay.encoders;
  ServerSettings shared = settings.relay.server;
  shared.admin_listen = settings.encoder.server.admin_listen;
  settings.encoder.server = shared;
  shared.admin_listen = settings.control.server.admin_listen;
  if (shared.admin_listen.empty() && shared.is_of_campus()) shared.admin_listen = shared.control.front();
  settings.control.server = shared;
  shared.admin_listen.clear();
  settings.agent.server = settings.ingest.server = settings.recorder.server = shared;
  settings.recorder.access = settings.relay.access;
  settings.recorder.url = url_of(settings.recorder);
  if (settings.recorder.dir.empty() && !shared.state_dir.empty())
    settings.recorder.dir = fmt::format("{}/recorder-{}", shared.state_dir, reader.recorder.value_or(1));
  return settings;
}

std::vector<RecorderSettings> merge_recorders(const ConfigFile& file) {
  std::vector<RecorderSettings> recorders;
  for (const auto& [id, table] : file.recorders())
    recorders.emplace_back(merge(file, {}, {.recorder = id}).recorder).id = id;
  return recorders;
}

void list_recorders(const std::vector<RecorderSettings>& recorders, RelaySettings& relay) {
  const auto host_in = [](const std::string& place) {
    return parse_advertised(place, 1).value_or(HostPort()).host;
  };
  const std::string own = host_in(relay.advertise.empty() ? relay.listen : relay.advertise);
  for (const RecorderSettings& recorder : recorders) {
    relay.recorders.push_back({recorder.id.value(), recorder.address, recorder.url});
    if (!own.empty() && (own == host_in(recorder.address) || own == host_in(recorder.advertise))) {
      relay.recorders_mbps +=
          recorder.egress_mbps > 0 ? recorder.egress_mbps : RecorderSettings::kMbpsBesideARelay;
    }
  }
}

std::vector<RelaySettings> merge_relays(const ConfigFile& file, const Sources& sources) {
  const std::vector<RecorderSettings> recorders = merge_recorders(file);
  std::vector<RelaySettings> relays;
  for (const auto& listed : file.relays())
    list_recorders(recorders, relays.emplace_back(merge(file, sources, {.relay = listed.first}).relay));
  return relays;
}

void settle_terms(std::uint32_t class_size, const std::vector<RelaySettings>& relays,
                  EncoderSettings& encoder) {
  const auto [rate, playout] =
      default_terms({.class_size = class_size,
                     .max_mbps = encoder.max_mbps == 0 ? std::nullopt : std::optional(encoder.max_mbps),
                     .least_mbps = least_mbps_allowed(kAv1LeastMbps, encoder.least_mbps, encoder.playout_ms)},
                    relays);
  encoder.max_mbps = rate.max_mbps;
  encoder.guaranteed_mbps = rate.guaranteed_mbps;
  if (!encoder.playout_ms && playout) encoder.playout_ms = *playout / 1ms;
}

}  // namespace

std::map<std::string, std::string> read_environment() {
  std::map<std::string, std::string> variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::size_t equals = text.find('=');
    if (text.starts_with("HOLDFAST_") || text.starts_with("STATE_DIRECTORY="))
      variables.emplace(text.substr(0, equals), text.substr(equals + 1));
  }
  return variables;
}

Settings load_settings(const Sources& sources) {
  const ConfigFile file(sources.file);
  const std::vector<RelaySettings> relays = merge_relays(file, {});
  for (const std::uint32_t encoder : {1, 2}) merge(file, {}, {.encoder = encoder});
  file.check_pool_hosts();
  Settings overrides;
  apply_overrides(bind_keys(overrides), sources);
  Settings settings = merge(file, sources,
                            {overrides.relay.id, overrides.encoder.id, overrides.agent.id,
                             overrides.ingest.id, overrides.recorder.id});
  list_recorders(merge_recorders(file), settings.relay);
  settings.recorder.listed = settings.relay.recorders;
  for (std::uint32_t id = 1; id <= settings.relay.encoders.size(); ++id) {
    const EncoderSettings encoder = merge(file, sources, {.encoder = id}).encoder;
    settings.relay.encoder_inputs.push_back({encoder.input, encoder.input_passphrase});
  }
  for (const RelaySettings& relay : relays) {
    if (relay.id == settings.relay.id) settings.relay.is_listed = true;
    settings.encoder.relays.push_back(
        {relay.id.value_or(0), relay.site, relay.advertise, !relay.input.empty()});
    // No file has the pins of a relay's own certificate, but WebSocket needs none.
    if (relay.advertise.empty() || relay.max_viewers == 0) continue;
    const HostPort place =
        parse_advertised(relay.advertise, parse_host_port(relay.listen).value().port).value();
    settings.relay.reachable.push_back({relay.id.value_or(0), relay.site, format_host_port(place)});
  }
  settle_terms(settings.class_size, relays.empty() ? std::vector{settings.relay} : relays, settings.encoder);
  settings.relay.neighbours = neighbours_of(settings.relay, relays);
  settings.encoder.witnesses = neighbours_of({}, relays);
  // A twin comes of a name that is pointed elsewhere.
  if (std::ranges::any_of(settings.encoder.encoders,
                          [](const std::string& each) { return !parse_address(each); }))
    settings.encoder.witness_urls = urls_of_portless(relays);
  settings.encoder.has_default_voters = settings.encoder.voters.empty();
  if (settings.encoder.has_default_voters) settings.encoder.voters = spread_voters(settings.encoder.relays);
  return settings;
}

std::vector<EncoderSettings> load_listed_encoders(const Sources& sources) {
  std::vector<EncoderSettings> encoders;
  do {
    Sources own = sources;
    own.flags["encoder.id"] = std::to_string(encoders.size() + 1);
    encoders.push_back(load_settings(own).encoder);
  } while (encoders.size() < encoders.front().encoders.size());
  return encoders;
}

std::vector<std::string> listed_hosts(const Sources& sources) {
  return ConfigFile(sources.file).hosts();
}

std::vector<RelaySettings> load_listed_relays(const Sources& sources) {
  return merge_relays(ConfigFile(sources.file), sources);
}

}  // namespace holdfast::inline service
