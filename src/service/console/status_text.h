#pragma once

#include <nlohmann/json_fwd.hpp>
#include <ostream>
#include <string>

// Turns what a server says of itself into lines for a terminal.
namespace holdfast::inline service {

// A control character in a server's text must not reach the terminal.
std::string text(const nlohmann::json& value);
// Fills each {name} with that field of `object`. Nested fields are joined by underscores.
std::string fill(std::string_view pattern, const nlohmann::json& object);

void print_verdicts(const nlohmann::json& status, std::ostream& out);
// Unless `is_whole`, a long list has only its first rows and those in trouble.
void print_campus(const nlohmann::json& status, bool is_whole, std::ostream& out);

}  // namespace holdfast::inline service
