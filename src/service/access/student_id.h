#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace holdfast::inline service {

inline constexpr std::size_t kMaxHolderBytes = 255;

// The student whom a ticket's `sub` means. A roster's byte order mark and line ends are no part of an id, nor
// are spaces around it. A control character within it counts as a space.
std::string student_named_by(std::string_view holder);
// For an id that an operator gives, whether to let a student in or to shut one out. It drops only line ends
// and the like, since 0.6.0 may have revoked the id with all its other bytes. Throws std::invalid_argument
// with the cause.
std::string require_student_id(std::string_view given);
// The same for the words of a roster. A shell makes a word of a CR or a byte order mark that stands alone,
// and those are passed over unless there is no other.
std::vector<std::string> require_student_ids(std::vector<std::string> words);

}  // namespace holdfast::inline service
