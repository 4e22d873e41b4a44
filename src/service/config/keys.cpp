#include "service/config/keys.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <sstream>

#include "core/base/terms.h"
#include "service/settings/calendar_feed.h"
#include "transport/net/places.h"
#include "transport/net/quoting.h"

namespace holdfast::inline service {
namespace {

constexpr std::size_t kLongestLabel = 63;
constexpr std::size_t kMostVoters = 9;
constexpr std::size_t kMostControlHosts = 5;

void require(bool holds, const std::string& cause) {
  if (!holds) throw std::invalid_argument(cause);
}

void check_address(Form form, std::string_view text) {
  const auto place = form == Form::kAdvertised ? parse_advertised(text, 1) : parse_host_port(text);
  if (!place) throw std::invalid_argument(place.error());
  // DNS has no such name, and the server would publish it.
  require(place->host.size() <= kLongestLabel || place->host.find('.') != std::string::npos,
          "has no host name, but what may be a secret");
  if (form == Form::kListen) return;
  require(place->port != 0, "needs a port other than 0");
  require(!is_wildcard(*place), "needs an address that others can reach, and not a wildcard");
}

void check_secure_url(std::string_view text) {
  const auto site = parse_page_url(text.substr(0, text.find('/', std::string_view("https://").size())));
  require(site && (text.starts_with("https:") || is_loopback(*site)) &&
              text.find_first_of(" #") == std::string_view::npos,
          "must be a whole https:// address");
}

void check_feed(const CalendarFeed& feed) {
  constexpr std::array kFields{"class_size=", "record=", "site=", "max_mbps=", "input=", "zone="};
  require(feed.is_on_the_web() && (feed.url + feed.query).find_first_of(" #") == std::string::npos,
          "must be an https, http or webcal address, with %20 for a space");
  std::istringstream fields(feed.query);
  for (std::string field; std::getline(fields, field, '&');) {
    require(std::ranges::any_of(kFields, [&](const char* name) { return field.starts_with(name); }),
            fmt::format("after # it takes only {} with & between them", fmt::join(kFields, " ")));
  }
}

// A phrase may be a secret too, and so may random punctuation, so only whole keys in hex or base64 count.
bool has_two_secrets(std::string_view text) {
  const auto is_of_key = [](unsigned char c) {
    return isalnum(c) != 0 || std::string_view("+/=-_").find(static_cast<char>(c)) != std::string_view::npos;
  };
  int keys = 0;
  for (const auto* start = text.begin(); start != text.end();) {
    const auto* end = std::find_if_not(start, text.end(), is_of_key);
    if (static_cast<std::size_t>(end - start) >= kMinSecretBytes) ++keys;
    start = std::find_if(end, text.end(), is_of_key);
    if (std::string_view(end, start).find_first_not_of(",; '\"") != std::string_view::npos) return false;
  }
  return keys > 1;
}

void check_form(Form form, std::string_view text) {
  require(std::ranges::none_of(text, [](unsigned char c) { return c < ' ' || c == 0x7f; }),
          "has a control character");
  switch (form) {
    case Form::kName:
      require(
          !text.empty() && text.size() <= kMaxNameBytes &&
              std::ranges::all_of(
                  text, [](unsigned char c) { return isalnum(c) || c == '-' || c == '_' || c == '.'; }),
          fmt::format("must be 1 to {} ASCII letters, digits, dots, dashes or underscores", kMaxNameBytes));
      break;
    case Form::kLabel:
      require(text.size() <= kMaxNameBytes, fmt::format("must be at most {} bytes", kMaxNameBytes));
      break;
    case Form::kSecret:
      require(text.size() >= kMinSecretBytes,
              fmt::format("must have at least {} characters; `holdfast secret` makes one", kMinSecretBytes));
      require(!text.starts_with(' ') && !text.ends_with(' '), "starts or ends with a space");
      require(!has_two_secrets(text),
              R"(has two secrets in one pair of quotes; a list is written ["one", "two"])");
      break;
    case Form::kPublicKey:
      require(text.size() == 64 && std::ranges::all_of(text, [](unsigned char c) { return isxdigit(c); }),
              "must be 64 hexadecimal digits, as `holdfast secret --pair` prints them");
      break;
    case Form::kId:
      require(text.size() == 16 && std::ranges::all_of(text, [](unsigned char c) { return isxdigit(c); }),
              "must be 16 hexadecimal digits, as `holdfast revoke` prints them");
      break;
    case Form::kListen:
    case Form::kPeer:
    case Form::kAdvertised:
      check_address(form, text);
      break;
    case Form::kUrl:
      if (const auto url = parse_page_url(text); !url) throw std::invalid_argument(url.error());
      break;
    case Form::kSecureUrl:
      check_secure_url(text);
      break;
    case Form::kFeed:
      check_feed(CalendarFeed(std::string(text)));
      break;
    case Form::kLevel:
      require(text == "debug" || text == "info" || text == "warn" || text == "error" || text == "off",
              "must be debug, info, warn, error or off");
      break;
    case Form::kAny:
    case Form::kPath:
    case Form::kInput:
      break;
  }
}

// Not a number if it is none.
double read_number(std::string_view text) {
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() ? number : NAN;
}

}  // namespace

std::vector<Key> bind_keys(Settings& settings) {
  std::vector<Key> keys = bind_fleet_keys(settings);
  std::ranges::copy(bind_encoder_keys(settings.encoder), std::back_inserter(keys));
  std::ranges::copy(bind_relay_keys(settings.relay), std::back_inserter(keys));
  std::ranges::copy(bind_pool_keys(settings.agent, settings.ingest), std::back_inserter(keys));
  std::ranges::copy(bind_recorder_keys(settings.recorder), std::back_inserter(keys));
  return keys;
}

std::string Key::dotted() const {
  return fmt::format("{}.{}", section, name);
}

std::string Key::flag() const {
  std::string text = fmt::format("--{}", name);
  std::ranges::replace(text, '_', '-');
  return text;
}

std::string Key::variable() const {
  std::string text = fmt::format("HOLDFAST_{}_{}", section, name);
  std::ranges::transform(text, text.begin(), ::toupper);
  return text;
}

bool Key::is_list() const {
  return std::holds_alternative<std::vector<std::string>*>(field);
}

bool Key::is_number() const {
  return !is_list() && !is_id_list() && !std::holds_alternative<std::string*>(field);
}

bool Key::is_id_list() const {
  return std::holds_alternative<std::vector<std::uint32_t>*>(field);
}

void Key::set(std::string_view text) const {
  if (is_number()) {
    set_number(read_number(text));
  } else if (is_id_list()) {
    std::vector<double> numbers;
    std::istringstream items{std::string(text)};
    for (std::string item; std::getline(items >> std::ws, item, ',');) numbers.push_back(read_number(item));
    set_ids(numbers);
  } else if (is_list()) {
    std::vector<std::string> texts(1);
    for (const char c : text) {
      if (c == ',') {
        texts.emplace_back();
      } else if (c != ' ' || !texts.back().empty() || form != Form::kPeer) {
        texts.back().push_back(c);
      }
    }
    set_list(texts);
  } else {
    check_form(form, text);
    *std::get<std::string*>(field) = text;
  }
}

void Key::set_number(double number) const {
  const bool is_whole = !std::holds_alternative<double*>(field);
  require(number >= least && number <= most && (!is_whole || number == std::floor(number)),
          fmt::format("must be a {}number from {} to {}", is_whole ? "whole " : "", least, most));
  if (!is_whole) {
    *std::get<double*>(field) = number;
  } else if (auto* const* plain = std::get_if<std::uint32_t*>(&field)) {
    **plain = static_cast<std::uint32_t>(number);
  } else {
    *std::get<std::optional<std::uint32_t>*>(field) = static_cast<std::uint32_t>(number);
  }
}

void Key::set_ids(const std::vector<double>& numbers) const {
  std::vector<std::uint32_t> ids;
  for (const double number : numbers) {
    require(number >= least && number <= most && number == std::floor(number),
            "must be a list of relays' numbers, as in [1, 2, 3]");
    ids.push_back(static_cast<std::uint32_t>(number));
  }
  require(!ids.empty() && ids.size() <= kMostVoters, fmt::format("must name 1 to {} relays", kMostVoters));
  std::ranges::sort(ids);
  require(std::ranges::adjacent_find(ids) == ids.end(), "names one relay twice");
  *std::get<std::vector<std::uint32_t>*>(field) = ids;
}

void Key::set_list(const std::vector<std::string>& texts) const {
  for (const std::string& text : texts) check_form(form, text);
  if (form == Form::kPeer && section == "control") {
    require(!texts.empty() && texts.size() <= kMostControlHosts,
            fmt::format("must name 1 to {} hosts", kMostControlHosts));
  } else if (form == Form::kPeer) {
    require(texts.size() == 1 || texts.size() == 2, "must name one encoder or two");
    require(texts.size() == 1 || parse_host_port(texts.front()) != parse_host_port(texts.back()),
            "names one encoder twice");
  }
  *std::get<std::vector<std::string>*>(field) = texts;
}

}  // namespace holdfast::inline service
