#pragma once

#include <string>
#include <string_view>

#include "service/records/lab_notes.h"

namespace holdfast::inline service {

// One line, without its newline.
std::string note_to_json(const LabNote& note);
// Throws if the line is not a note of this version.
LabNote note_from_json(std::string_view line);

std::string_view fault_name(FaultKind kind);

}  // namespace holdfast::inline service
