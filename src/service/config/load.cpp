#include "service/config/load.h"

#include <fmt/format.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <fstream>

#include "service/config/dotted_keys.h"
#include "service/config/neighbours.h"
#include "service/config/sizing.h"
#include "service/config/voters.h"
#include "transport/net/places.h"
#include "transport/net/quoting.h"

namespace holdfast::inline service {
namespace {

constexpr std::size_t kMaxFileBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxStreams = 256;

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
    list_streams();
  }

  [[nodiscard]] const Servers& relays() const { return relays_; }
  [[nodiscard]] const std::map<std::string, const toml::table*>& streams() const { return streams_; }

  void apply(const std::vector<Key>& keys, const Reader& reader) const {
    for (const std::string_view section : kSections) {
      const toml::table* table = root_[section].as_table();
      if (table != nullptr && section != "relays" && section != "encoders" && section != "streams")
        apply(keys, *table, section, section);
    }
    if (reader.relay && relays_.contains(*reader.relay)) {
      apply(keys, *relays_.at(*reader.relay), "relay", fmt::format("relays.{}", *reader.relay));
    }
    if (const auto own = encoders_.find(reader.encoder.value_or(1)); own != encoders_.end()) {
      apply(keys, *own->second, "encoder", fmt::format("encoders.{}", own->first));
    }
  }

  // In place of all that the rest of the file says of a stream and its encoders.
  void apply_stream(Settings& settings, const std::string& name, const Reader& reader) const {
    clear_stream(settings);
    const toml::table& table = *streams_.at(name);
    const std::string title = "streams." + name;
    apply(bind_stream_keys(settings), table, "streams", title);
    const Servers encoders = list_servers(table, "encoder", 1, 2);
    if (const auto own = encoders.find(reader.encoder.value_or(1)); own != encoders.end())
      apply(bind_keys(settings), *own->second, "encoder", fmt::format("{}.encoders.{}", title, own->first));
    if (settings.relay.encoders.empty()) {
      throw std::invalid_argument(
          fmt::format("{}: [{}] needs encoder, where relays reach its encoders", path_.string(), title));
    }
    for (const std::uint32_t relay : settings.relay.carriers) {
      if (!relays_.contains(relay)) {
        throw std::invalid_argument(
            fmt::format("{0}: {1}.relays names relay {2}, which has no [relays.{2}] section", path_.string(),
                        title, relay));
      }
    }
  }

 private:
  static constexpr std::array<std::string_view, 8> kSections{"fleet",    "access", "control", "encoder",
                                                             "encoders", "relay",  "relays",  "streams"};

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

  void list_streams() {
    const toml::table* sections = root_["streams"].as_table();
    if (sections == nullptr) return;
    for (const auto& [name, node] : *sections) {
      at(where(name, fmt::format("streams.{}", name.str())), [&, text = name.str(), table = node.as_table()] {
        if (table == nullptr) throw std::invalid_argument("must be a section, as in [streams.algebra]");
        if (streams_.size() == kMaxStreams)
          throw std::invalid_argument(fmt::format("is more than {} streams", kMaxStreams));
        std::string checked;
        Key{.field = &checked, .form = Form::kName}.set(text);
        streams_[checked] = table;
      });
    }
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
      if (section == "streams" && name.str() == "encoders" && node.is_table()) continue;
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
    const bool is_path = key.form == Form::kPath || (key.form == Form::kInput && names_a_file(text));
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
  std::map<std::string, const toml::table*> streams_;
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

Settings merge(const ConfigFile& file, const Sources& sources, const Reader& reader) {
  Settings settings;
  const std::vector<Key> keys = bind_keys(settings);
  settings.encoder.max_mbps = 0;  // until it is set, or chosen to suit the fleet
  file.apply(keys, reader);
  apply_overrides(keys, sources);
  if (const std::string stream = settings.relay.server.stream; file.streams().contains(stream)) {
    file.apply_stream(settings, stream, reader);
    apply_overrides(keys, sources);
  }
  settings.relay.class_size = settings.class_size;
  if (settings.relay.server.state_dir.empty()) settings.relay.server.state_dir = default_state_dir(sources);
  settings.relay.id = reader.relay;
  settings.relay.page_url = settings.url;
  settings.encoder.id = reader.encoder;
  settings.encoder.encoders = settings.relay.encoders;
  ServerSettings shared = settings.relay.server;
  shared.admin_listen = settings.encoder.server.admin_listen;
  settings.encoder.server = shared;
  shared.admin_listen = settings.control.server.admin_listen;
  settings.control.server = shared;
  return settings;
}

std::vector<StreamSettings> read_streams(const ConfigFile& file) {
  std::vector<StreamSettings> streams;
  for (const auto& [name, table] : file.streams()) {
    Settings settings;
    for (const std::uint32_t encoder : {1, 2}) file.apply_stream(settings, name, {.encoder = encoder});
    const RelaySettings& relay = settings.relay;
    streams.push_back(
        {name, relay.encoders, relay.carriers, settings.class_size, relay.access.caption_token});
  }
  return streams;
}

// Zero if any class's size is not known.
std::uint32_t students_in_all(const RelaySettings& relay) {
  std::uint64_t students = relay.class_size;
  for (const StreamSettings& other : relay.other_streams)
    students = students == 0 || other.class_size == 0 ? 0 : students + other.class_size;
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(students, UINT32_MAX));
}

bool carries(const RelaySettings& stream, const RelaySettings& relay) {
  return stream.carriers.empty() || std::ranges::count(stream.carriers, relay.id) > 0;
}

std::vector<RelaySettings> merge_relays(const ConfigFile& file, const Sources& sources) {
  std::vector<RelaySettings> relays;
  for (const auto& listed : file.relays())
    relays.push_back(merge(file, sources, {.relay = listed.first}).relay);
  return relays;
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
  Settings overrides;
  apply_overrides(bind_keys(overrides), sources);
  Settings settings = merge(file, sources, {overrides.relay.id, overrides.encoder.id});
  for (std::uint32_t id = 1; id <= settings.relay.encoders.size(); ++id) {
    const EncoderSettings encoder = merge(file, sources, {.encoder = id}).encoder;
    settings.relay.encoder_inputs.push_back({encoder.input, encoder.input_passphrase});
  }
  for (const RelaySettings& relay : relays) {
    if (relay.id == settings.relay.id) settings.relay.is_listed = true;
    if (carries(settings.relay, relay)) {
      settings.encoder.relays.push_back(
          {relay.id.value_or(0), relay.site, relay.advertise, !relay.input.empty()});
    }
    // No file has the pins of a relay's own certificate, but WebSocket needs none.
    if (relay.advertise.empty() || relay.max_viewers == 0) continue;
    const HostPort place =
        parse_advertised(relay.advertise, parse_host_port(relay.listen).value().port).value();
    settings.relay.reachable.push_back({relay.id.value_or(0), relay.site, format_host_port(place)});
  }
  settings.relay.other_streams = read_streams(file);
  std::erase_if(settings.relay.other_streams,
                [&](const StreamSettings& each) { return each.name == settings.relay.server.stream; });
  if (settings.encoder.max_mbps == 0) {
    settings.encoder.max_mbps = default_cap_mbps(students_in_all(settings.relay),
                                                 relays.empty() ? std::vector{settings.relay} : relays);
  }
  settings.relay.neighbours = neighbours_of(settings.relay, relays);
  if (settings.encoder.voters.empty()) settings.encoder.voters = spread_voters(settings.encoder.relays);
  return settings;
}

ControlSettings load_control_settings(const Sources& sources) {
  Settings settings = load_settings(sources);
  settings.control.encoders[settings.relay.server.stream] = settings.relay.encoders;
  for (const StreamSettings& other : settings.relay.other_streams)
    settings.control.encoders[other.name] = other.encoders;
  return settings.control;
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

std::vector<RelaySettings> load_listed_relays(const Sources& sources) {
  std::vector<RelaySettings> relays = merge_relays(ConfigFile(sources.file), sources);
  std::erase_if(relays, [](const RelaySettings& relay) { return !carries(relay, relay); });
  return relays;
}

}  // namespace holdfast::inline service
