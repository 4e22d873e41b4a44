#include "service/access/instructor_call.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "core/wire/lecture_id.h"

namespace holdfast::inline service {
namespace {

constexpr std::size_t kIdDigits = 16;

// Each is `/FOLDER/ID/WORD`, where ID is a lecture's.
struct OpenWord {
  enum Kind : std::uint8_t {
    kBooking,  // an order, whose answer describes the lecture's hosts
    kOrder,
    kTree,  // GET and POST, of the word and of all below it
  };

  std::string_view folder;
  std::string_view word;
  Kind kind;
};

constexpr auto kOpenToInstructors = std::to_array<OpenWord>({
    {"/lectures/", "/extend", OpenWord::kBooking},
    {"/lectures/", "/record", OpenWord::kBooking},
    {"/lectures/", "/no-record", OpenWord::kBooking},
    {"/lectures/", "/forum", OpenWord::kTree},
    {"/recordings/", "/cut", OpenWord::kOrder},
    {"/recordings/", "/cut?anyway=1", OpenWord::kOrder},
    {"/recordings/", "/hide", OpenWord::kOrder},
    {"/recordings/", "/show", OpenWord::kOrder},
});

// No `..` and no escape, so that nothing below a lecture leads out of it.
bool is_below(std::string_view rest) {
  constexpr std::string_view kLetters = "abcdefghijklmnopqrstuvwxyz0123456789-_./?=&";
  return (rest.starts_with('/') || rest.starts_with('?')) &&
         rest.find_first_not_of(kLetters) == std::string_view::npos &&
         rest.find("..") == std::string_view::npos;
}

// What follows `folder` and the id of one of the stream's lectures. No two streams are booked whose ids are
// alike.
std::optional<std::string_view> after_own_lecture(const std::string& stream, std::string_view folder,
                                                  std::string_view target) {
  if (!target.starts_with(folder)) return std::nullopt;
  const std::optional<std::uint64_t> id = parse_hex_id(target.substr(folder.size(), kIdDigits));
  if (!id || !are_of_one_stream(LectureId{*id}, first_lecture_of(stream))) return std::nullopt;
  return target.substr(folder.size() + kIdDigits);
}

}  // namespace

InstructorCall read_instructor_call(std::string_view text) try {
  using nlohmann::json;
  const auto is_flat = [](int depth, json::parse_event_t /*event*/, const json& /*value*/) {
    if (depth > 1) throw std::invalid_argument("a call must be a JSON object of texts");
    return true;
  };
  const json call = json::parse(text, is_flat);
  return {call.value("key", ""), call.value("target", ""), call.value("body", ""), call.value("name", "")};
} catch (const nlohmann::json::exception&) {
  throw std::invalid_argument("a call must be a JSON object of texts");
}

std::optional<OpenRoute> route_for_instructor(const std::string& stream, bool is_post,
                                              std::string_view target) {
  constexpr std::string_view kLectures = "/lectures/";
  if (!is_post && after_own_lecture(stream, kLectures, target) == "/attendance")
    return OpenRoute{"/attendance?lecture=" + std::string(target.substr(kLectures.size(), kIdDigits))};
  for (const auto& [folder, word, kind] : kOpenToInstructors) {
    const std::optional<std::string_view> rest = after_own_lecture(stream, folder, target);
    if (!rest || !rest->starts_with(word)) continue;
    const bool is_open = kind == OpenWord::kTree ? *rest == word || is_below(rest->substr(word.size()))
                                                 : *rest == word && is_post;
    if (is_open) return OpenRoute{std::string(target), kind == OpenWord::kBooking};
  }
  return std::nullopt;
}

}  // namespace holdfast::inline service
