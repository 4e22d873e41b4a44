#include "service/admin/answers.h"

namespace holdfast::inline service {

namespace embedded {
std::string_view campus_page();
std::string_view campus_script();
std::string_view fleet_page();
std::string_view fleet_script();
std::string_view fleet_style();
}  // namespace embedded

HttpResponse answer(const char* content_type, std::string_view body) {
  return {.content_type = content_type, .body = std::string(body)};
}

HttpResponse answer(int status, const std::string& line) {
  return {.status = status, .body = line + '\n'};
}

std::optional<HttpResponse> fleet_page_file(std::string_view route) {
  constexpr const char* kHtml = "text/html; charset=utf-8";
  if (route == "GET /campus") return answer(kHtml, embedded::campus_page());
  if (route == "GET /campus.js") return answer("text/javascript", embedded::campus_script());
  if (route == "GET /lecture") return answer(kHtml, embedded::fleet_page());
  if (route == "GET /fleet.js") return answer("text/javascript", embedded::fleet_script());
  if (route == "GET /fleet.css") return answer("text/css", embedded::fleet_style());
  return std::nullopt;
}

}  // namespace holdfast::inline service
