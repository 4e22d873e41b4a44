#pragma once

#include <nlohmann/json_fwd.hpp>
#include <ostream>

#include "service/config/load.h"

// The commands that ask the control service. Each throws ServerError if that does not answer, or refuses.
namespace holdfast::inline service {

bool has_control(const Sources& sources);

// `fields` are by the names that a timetable's columns have.
void add_booking(const Sources& sources, std::map<std::string, std::string> fields, std::ostream& out);
// A row that is refused is named in `errors`, and the rest are still booked. False if there is one.
bool add_timetable(const Sources& sources, const std::string& file, std::ostream& out, std::ostream& errors);
// `id` may be a stream, for its open or next lecture.
void give_order(const Sources& sources, const std::string& verb, const std::string& id, std::ostream& out);
void list_bookings(const Sources& sources, std::ostream& out);
// `verb` is "end" or "remove". False if a relay still carries the lecture after a few seconds.
bool close_booking(const Sources& sources, const std::string& verb, const std::string& id, std::ostream& out);
// `which` is an id, or of the stream "current" or "next".
LectureId find_booking(const Sources& sources, const std::string& which);
// Of a lecture's keys, or a room's.
void print_ways_in(const nlohmann::json& keys, std::ostream& out);
void show_lecture_keys(const Sources& sources, const std::string& id, std::ostream& out);

void list_hosts(const Sources& sources, std::ostream& out);
// False if it still has lectures after a minute.
bool retire_host(const Sources& sources, const std::string& host, std::ostream& out);
void admit_host(const Sources& sources, const std::string& host, std::ostream& out);

// Up to a byte more than a timetable may have. Throws std::invalid_argument with the cause.
std::string read_timetable_file(const std::string& path);
// From the answer to a timetable.
void print_guarantees(const nlohmann::json& answer, std::ostream& out);

}  // namespace holdfast::inline service
