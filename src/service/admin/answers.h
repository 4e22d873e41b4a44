#pragma once

#include <optional>

#include "transport/http/message.h"

// What the admin ports of all servers answer with.
namespace holdfast::inline service {

inline constexpr const char* kJson = "application/json";
inline constexpr const char* kMetrics = "text/plain; version=0.0.4; charset=utf-8";

HttpResponse answer(const char* content_type, std::string_view body);
HttpResponse answer(int status, const std::string& line);

// `route` is a method and a path. The pages themselves are /lecture and /campus.
std::optional<HttpResponse> fleet_page_file(std::string_view route);

}  // namespace holdfast::inline service
