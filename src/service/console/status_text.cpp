#include "service/console/status_text.h"

#include <fmt/args.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace holdfast::inline service {

using nlohmann::json;

std::string text(const json& value) {
  std::string shown = value.is_string() ? value.get<std::string>() : value.is_null() ? "-" : value.dump();
  std::ranges::replace_if(shown, [](unsigned char c) { return c < ' ' || c == 0x7f; }, '?');
  return shown;
}

std::string fill(std::string_view pattern, const json& object) {
  fmt::dynamic_format_arg_store<fmt::format_context> fields;
  const json flat = object.flatten();
  for (const auto& [pointer, value] : flat.items()) {
    std::string name = pointer.substr(1);
    std::ranges::replace(name, '/', '_');
    if (!name.starts_with("history") && !name.starts_with("relays"))
      fields.push_back(fmt::arg(name.c_str(), text(value)));
  }
  return fmt::vformat(pattern, fields);
}

void print_verdicts(const json& status, std::ostream& out) {
  constexpr std::string_view kVerdict = "{area:<9} {level:<8} {text}\n";
  out << fill(kVerdict, status.at("students"));
  for (const json& finding : status.at("findings")) out << fill(kVerdict, finding);
}

}  // namespace holdfast::inline service
