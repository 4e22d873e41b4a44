#pragma once

#include <ostream>

#include "core/base/ids.h"
#include "service/config/load.h"

// `holdfast lecture`. Each asks the encoder at `admin`, or else the first of the config's that answers, and
// throws ServerError if none does.
namespace holdfast::inline service {

void list_lectures(const Sources& sources, const std::string& admin, std::ostream& out);
// With no `id`, the one that has begun. False if it has ended, but a restart of every server could undo that.
bool end_lecture(const Sources& sources, const std::string& admin, const std::string& id, std::ostream& out);
void start_lecture(const Sources& sources, const std::string& admin, bool takes_this_call, std::ostream& out);
// `which` is "current", "next" or an id. An id asks no server. Throws std::invalid_argument for anything
// else.
LectureId find_lecture(const Sources& sources, const std::string& admin, const std::string& which);

}  // namespace holdfast::inline service
