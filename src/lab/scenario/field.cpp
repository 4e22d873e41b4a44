#include "lab/scenario/field.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>
#include <stdexcept>

namespace holdfast::inline lab {
namespace {

constexpr int kMaxDepth = 16;
constexpr std::size_t kMaxMembers = 1000;

std::string one_line(std::string_view text, std::size_t limit) {
  std::string line(text.substr(0, limit));
  std::ranges::replace_if(line, [](unsigned char letter) { return letter < ' ' || letter == 0x7f; }, '?');
  return text.size() > limit ? line + "..." : line;
}

}  // namespace

std::string printable(std::string_view text) {
  return one_line(text, 60);
}

Field::Field(std::shared_ptr<const Json> value, std::string path)
    : value_(std::move(value)), path_(std::move(path)) {}

Field Field::parse(std::string_view text) {
  // The parser takes a zero byte for the end of the file.
  if (text.starts_with("\xff\xfe") || text.find('\0') != std::string_view::npos) {
    throw std::runtime_error("the file is UTF-16, or is not text; save it as UTF-8");
  }
  std::vector<std::set<std::string>> open_objects;
  std::vector<std::string> path;
  const auto inspect = [&](int depth, Json::parse_event_t event, Json& value) {
    if (depth > kMaxDepth) throw std::runtime_error(fmt::format("nested more than {} deep", kMaxDepth));
    if (event == Json::parse_event_t::object_start) open_objects.emplace_back();
    if (event == Json::parse_event_t::object_end) open_objects.pop_back();
    if (event != Json::parse_event_t::key) return true;
    const auto name = value.get<std::string>();
    path.resize(open_objects.size());
    path.back() = printable(name);
    if (!open_objects.back().insert(name).second) {
      throw std::runtime_error(fmt::format("{}: given twice", fmt::join(path, ".")));
    }
    if (open_objects.back().size() > kMaxMembers) {
      throw std::runtime_error(fmt::format("an object has more than {} fields", kMaxMembers));
    }
    return true;
  };
  try {
    return {std::make_shared<const Json>(
                Json::parse(text, inspect, /*allow_exceptions=*/true, /*ignore_comments=*/true)),
            ""};
  } catch (const Json::exception& error) {
    const std::string_view message = error.what();
    const bool closes_early = message.find("unexpected '}'; expected string") != std::string_view::npos ||
                              message.find("unexpected ']'; expected '['") != std::string_view::npos;
    throw std::runtime_error("not valid JSON:" + one_line(message.substr(message.find(']') + 1), 200) +
                             (closes_early ? "; no comma may follow the last entry" : ""));
  }
}

void Field::refuse(std::string_view cause) const {
  throw std::runtime_error(fmt::format("{}: {}", path_.empty() ? "the top level" : path_, cause));
}

void Field::expected(std::string_view what) const {
  refuse(fmt::format("must be {}, not {}", what, printable(value_->dump())));
}

Field Field::child(const Json& value, std::string path) const {
  return {std::shared_ptr<const Json>(value_, &value), std::move(path)};
}

std::string Field::path_of(std::string_view name) const {
  return path_.empty() ? printable(name) : path_ + "." + printable(name);
}

const Field::Json& Field::object() const {
  if (!value_->is_object()) expected("an object");
  return *value_;
}

void Field::allow(const std::vector<std::string_view>& names) const {
  for (const std::string& name : this->names()) {
    if (std::ranges::find(names, name) == names.end()) {
      (*this)[name].refuse(fmt::format("unknown field; known here: {}", fmt::join(names, ", ")));
    }
  }
}

Field Field::operator[](std::string_view name) const {
  const auto found = object().find(std::string(name));
  if (found == value_->end()) child(*value_, path_of(name)).refuse("missing");
  return child(*found, path_of(name));
}

std::optional<Field> Field::find(std::string_view name) const {
  const auto found = object().find(std::string(name));
  if (found == value_->end() || found->is_null()) return std::nullopt;
  return child(*found, path_of(name));
}

std::vector<std::string> Field::names() const {
  std::vector<std::string> all;
  for (const auto& member : object().items()) all.push_back(member.key());
  return all;
}

std::vector<Field> Field::items(std::size_t at_least, std::size_t at_most) const {
  if (!value_->is_array()) expected("a list");
  if (value_->size() < at_least || value_->size() > at_most) {
    const auto wanted =
        at_least == at_most ? std::to_string(at_most) : fmt::format("{} to {}", at_least, at_most);
    refuse(fmt::format("must have {} entries, not {}", wanted, value_->size()));
  }
  std::vector<Field> all;
  for (const Json& item : *value_) all.push_back(child(item, fmt::format("{}[{}]", path_, all.size())));
  return all;
}

std::vector<Field> Field::optional_items(std::string_view name, std::size_t at_most) const {
  const auto list = find(name);
  return list ? list->items(0, at_most) : std::vector<Field>{};
}

bool Field::is_null() const {
  return value_->is_null();
}

bool Field::flag() const {
  if (!value_->is_boolean()) expected("true or false");
  return value_->get<bool>();
}

std::string Field::text() const {
  if (!value_->is_string()) expected("text");
  return value_->get<std::string>();
}

std::size_t Field::choice(const std::vector<std::string_view>& words) const {
  const auto found = std::ranges::find(words, text());
  if (found == words.end()) expected(one_line(fmt::format("one of {}", fmt::join(words, ", ")), 300));
  return static_cast<std::size_t>(found - words.begin());
}

double Field::number(Bounds bounds) const {
  if (!value_->is_number() || value_->get<double>() < bounds.low || value_->get<double>() > bounds.high) {
    expected(fmt::format("a number from {} to {}", bounds.low, bounds.high));
  }
  return value_->get<double>();
}

std::uint32_t Field::whole(Bounds bounds) const {
  const double value = number(bounds);
  if (value != std::floor(value)) expected("a whole number");
  return static_cast<std::uint32_t>(value);
}

std::uint64_t Field::seed() const {
  return value_->is_number_unsigned() ? value_->get<std::uint64_t>() : whole({0, UINT32_MAX});
}

Range Field::range(Bounds bounds) const {
  if (!value_->is_array()) return number(bounds);
  const auto ends = items(2, 2);
  const Range span{ends[0].number(bounds), ends[1].number(bounds)};
  if (span.low > span.high) expected("[low, high]");
  return span;
}

}  // namespace holdfast::inline lab
