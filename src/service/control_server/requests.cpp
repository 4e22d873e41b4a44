#include "service/control_server/requests.h"

#include <nlohmann/json.hpp>

namespace holdfast::inline service {

using nlohmann::ordered_json;

bool is_from_host(const HttpRequest& request) {
  return request.path() == "/reports" || request.path() == "/bulletin" || request.path() == "/launches" ||
         request.path() == "/stays" || request.path() == "/copies" || request.path() == "/instructors" ||
         request.path() == "/posts" || request.path() == "/orders";
}

std::string name_of(const HttpRequest& request) {
  constexpr std::size_t kLongestKey = 100;
  const std::string key(request.header("idempotency-key"));
  if (key.size() > kLongestKey ||
      std::ranges::any_of(key, [](unsigned char c) { return c < ' ' || c > '~'; }))
    throw std::invalid_argument("Idempotency-Key: must be at most 100 ASCII characters");
  return key.empty() ? ""
                     : key + ' ' + std::to_string(std::hash<std::string>()(request.target + request.body));
}

HttpResponse api_response(const ordered_json& body) {
  return {.content_type = "application/json",
          .body = body.dump(-1, ' ', false, ordered_json::error_handler_t::replace)};
}

ordered_json parse_object(const std::string& body, std::span<const std::string_view> names) {
  using Event = ordered_json::parse_event_t;
  // The parser's values must not be nested without a bound.
  const auto check = [names](int depth, Event event, const ordered_json& value) {
    if (event == Event::key && depth == 1 && std::ranges::count(names, value.get<std::string>()) == 0)
      throw std::invalid_argument(value.dump(-1, ' ', true).substr(0, 64) + ": there is no such field");
    if (depth >= 2 && (event == Event::object_start || event == Event::array_start))
      throw std::invalid_argument("the body must be a JSON object, and is nested too deep");
    return depth < 2 || event == Event::value;
  };
  auto json = ordered_json::parse(body, check, /*allow_exceptions=*/false);
  if (!json.is_object()) throw std::invalid_argument("the body must be a JSON object");
  return json;
}

Cell read_object(const std::string& body, std::span<const std::string_view> names) {
  constexpr std::size_t kMaxObjectBytes = 16 << 10;
  if (body.size() > kMaxObjectBytes) throw ApiRefusal(413, "the body is over 16 KiB");
  const ordered_json json = parse_object(body, names);
  std::map<std::string, std::string, std::less<>> cells;
  for (const auto& [name, value] : json.items()) {
    if (!value.is_string() && !value.is_number() && (name != "record" || !value.is_boolean()))
      throw std::invalid_argument(name + ": must be a text or a number");
    cells[name] = value.is_string() ? value.get<std::string>() : value.dump();
  }
  return [cells](std::string_view name) { return cells.contains(name) ? cells.find(name)->second : ""; };
}

}  // namespace holdfast::inline service
