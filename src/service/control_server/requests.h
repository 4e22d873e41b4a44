#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>

#include "control/timetable/booking.h"
#include "transport/http/message.h"

// What the API's routes share.
namespace holdfast::inline service {

// A request that is sound, but cannot be done.
struct ApiRefusal : std::exception {
  ApiRefusal(int code, std::string why) : status(code), line(std::move(why)) {}

  int status;
  std::string line;
};

bool is_from_host(const HttpRequest& request);
// What it shares only with its own repeats. Empty if it has no Idempotency-Key.
std::string name_of(const HttpRequest& request);

HttpResponse api_response(const nlohmann::ordered_json& body);

// These throw std::invalid_argument with the cause. The object has no field but `names`, and nothing deeper
// than a list.
nlohmann::ordered_json parse_object(const std::string& body, std::span<const std::string_view> names);
// A flat one, as if it were a row of a table.
Cell read_object(const std::string& body, std::span<const std::string_view> names);

}  // namespace holdfast::inline service
