#pragma once

#include "control/store/database.h"
#include "control/timetable/attendance.h"

namespace holdfast::inline control {

// As the learning platform last named them.
struct KnownStudent {
  std::string id;
  std::string name;
  std::string email;
};

struct PlatformCourse {
  std::string id;
  std::string title;   // empty until it has been launched from
  std::string stream;  // empty until the operator has linked it
};

struct LaunchedCourse : PlatformCourse {
  sys_seconds next_end;  // of its stream's current or next lecture, if there is one
};

struct NonceUse {
  std::string nonce;
  std::string errand;  // a relay's repeats have the same; it may be empty
};

enum class NonceState : std::uint8_t { kUnused, kUsedOnItsErrand, kUsed };

// What the catalogue knows of sign-ins and attendance.
class StudentTables {
 public:
  // What has expired by `now` is given out no more, even if it has not been deleted yet.
  explicit StudentTables(Database& database, sys_seconds now = {}) : database_(database), now_(now) {}

  void create();

  // One sync of the disk serves all the sign-ins that `statements` note.
  void note_sign_ins(sys_seconds now, const std::function<void()>& statements);
  // False for each whose nonce has been used, other than on its errand. They are remembered until `expires`.
  std::vector<bool> use_nonces(const std::vector<NonceUse>& uses, sys_seconds expires);
  [[nodiscard]] std::vector<NonceState> states_of(const std::vector<NonceUse>& uses);
  void note_students(sys_seconds now, const std::vector<KnownStudent>& students);
  void note_student(sys_seconds now, const KnownStudent& student) { note_students(now, {student}); }
  void note_course(const std::string& id, const std::string& title);
  // Those that are known, by their ids.
  [[nodiscard]] std::map<std::string, LaunchedCourse> launched_courses(const std::set<std::string>& ids);

  // An empty stream unlinks it.
  PlatformCourse link_course(const std::string& id, const std::string& stream);
  [[nodiscard]] std::vector<PlatformCourse> courses();
  // By any part of an id, a name or an address.
  [[nodiscard]] std::vector<KnownStudent> find_students(const std::string& text, std::size_t most);
  // The ids, other than these texts, of all whose whole id, name or address is one of them, in either case.
  [[nodiscard]] std::vector<std::string> ids_behind(const std::vector<std::string>& texts);

  void add_stays(std::vector<Stay> stays);
  // As Catalogue::take_rows().
  void take_rows(const std::vector<Database::Row>& courses, const std::vector<Database::Row>& students,
                 const std::vector<Database::Row>& stays);
  // Names, and whole lectures' attendance. With zero days, what was taken is kept for as long as was last
  // set. It deletes in small transactions, and stops once `goes_on`, which is called between two, is false.
  // True if it has deleted any.
  bool forget_expired(
      sys_seconds now, std::chrono::days keeps_attendance,
      const std::function<bool()>& goes_on = [] { return true; });
  [[nodiscard]] std::string attendance(const BookedLecture& lecture);
  // For how long a lecture's questions and polls are kept: as its attendance, if that has ever been on.
  [[nodiscard]] std::chrono::days forum_period();

 private:
  // Zero if attendance has never been on.
  [[nodiscard]] std::chrono::days attendance_period();
  // Each row has an id, a name, an address and when it was seen.
  void fold(const std::vector<Database::Row>& students);
  void fold_the_rest();
  void store_stays(std::vector<Database::Row> rows);
  std::size_t forget_some_names(sys_seconds before);
  // `after` is the start and the lecture up to which all that is left must stay.
  std::size_t forget_some_stays(sys_seconds before, Database::Row& after);

  Database& database_;
  sys_seconds now_;
};

}  // namespace holdfast::inline control
