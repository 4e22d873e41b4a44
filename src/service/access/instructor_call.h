#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace holdfast::inline service {

// A relay holds each answer whole. This is about 300,000 rows of a spreadsheet.
inline constexpr std::size_t kMaxInstructorAnswerBytes = std::size_t{48} << 20;

// What the instructor's page posts, as a JSON object. Relays pass it on unread.
struct InstructorCall {
  std::string key;
  std::string target;  // of the control API
  std::string body;
  std::string name;  // its repeats have the same
};

// Throws std::invalid_argument.
InstructorCall read_instructor_call(std::string_view text);

struct OpenRoute {
  std::string target;  // as the control API has it
  // The operator's answer may name hosts and inputs.
  bool withholds_answer = false;
};

// All that an instructor may ask of the control API is decided here. Nothing if that target is the operator's
// alone, or is of another course than `stream`.
std::optional<OpenRoute> route_for_instructor(const std::string& stream, bool is_post,
                                              std::string_view target);

}  // namespace holdfast::inline service
