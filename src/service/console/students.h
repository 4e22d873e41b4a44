#pragma once

#include <ostream>

#include "service/access/revocation_order.h"
#include "service/config/load.h"

// The commands about who may watch. Each throws ServerError if control does not answer, or refuses.
namespace holdfast::inline service {

// False if it is not in force at every host that is up within a few seconds.
bool revoke(const Sources& sources, const RevocationOrder& order, std::ostream& out);
void list_revocations(const Sources& sources, std::ostream& out);

// Among those who have signed in from the learning platform. False if there is none.
bool find_students(const Sources& sources, const std::string& text, std::ostream& out);
void list_courses(const Sources& sources, std::ostream& out);
// An empty stream unlinks it.
void link_course(const Sources& sources, const std::string& course, const std::string& stream,
                 std::ostream& out);
// Of one lecture, or if that is empty of all that the stream has had.
void print_attendance(const Sources& sources, const std::string& lecture, const std::string& stream,
                      std::ostream& out);

}  // namespace holdfast::inline service
