#include <gmock/gmock.h>
#include <sqlite3.h>
#include <unistd.h>

#include <filesystem>

#include "steered_catalogue.h"

// Each query's work is counted in the steps of SQLite's machine, which no load on this one changes.
namespace holdfast {
namespace {

using namespace std::chrono;

constexpr int kRows = 30'000;

std::int64_t& steps() {
  static std::int64_t count = 0;
  return count;
}

int count_steps_of(sqlite3* connection) {
  const auto count = [](void* /*own*/) { return ++steps() < 0 ? 1 : 0; };
  sqlite3_progress_handler(connection, 1, count, nullptr);
  return SQLITE_OK;
}

class QueryCost : public testing::Test, protected SteeredCatalogue {
 protected:
  QueryCost() {
    sqlite3_auto_extension(reinterpret_cast<void (*)()>(count_steps_of));
    catalogue = Catalogue(path);
    const std::string ten = std::to_string(kTen.time_since_epoch().count());
    const auto insert = [database = open_database(path)](const std::string& table, const std::string& row) {
      database->run("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT " +
                        std::to_string(kRows) + ") INSERT INTO " + table + " SELECT " + row + " FROM n",
                    {});
    };
    const std::string start = ten + " + (i - 9000 + iif(i < 9000, -50, 50)) * 3600";
    insert("bookings", "printf('%016x', i), 'c' || (i % 2000), '', " + start + ", " + start +
                           " + 60, i < 9000, 1, 0, '', '', 0, ''");
    insert("students", "'s' || i, 'Zoë ' || i, i || '@example.edu', " + ten + " - i");
    insert("stays", "printf('%016x', i / 100), 's' || i, " + ten + " - i, " + ten);
    catalogue = Catalogue(path);
  }

  ~QueryCost() override {
    sqlite3_reset_auto_extension();
    catalogue = Catalogue(":memory:");
    std::filesystem::remove(path);
  }

  static std::int64_t cost_of(const std::function<void()>& work) {
    steps() = 0;
    work();
    return steps();
  }

  std::string path = testing::TempDir() + "costs-" + std::to_string(getpid());
};

TEST_F(QueryCost, DoesNotGrowWithTheCatalogue) {
  StudentTables tables = catalogue.students(now);
  tables.link_course("7", "c7");
  const BookedLecture lecture{.id = LectureId{7}, .from = now - 1h, .until = now};
  const std::map<std::string, std::function<void()>> queries{
      {"a sign-in", [&] { EXPECT_EQ(catalogue.list({.stream = "c7", .ends_after = now}).size(), 10U); }},
      {"its course", [&] { EXPECT_GT(tables.launched_courses({"7"}).at("7").next_end, now); }},
      {"its name", [&] { tables.note_sign_ins(now, [&] { tables.note_student(now, {"s1", "Ada", ""}); }); }},
      {"a page", [&] { EXPECT_EQ(catalogue.list({.ends_after = now, .most = 9}).size(), 9U); }},
      {"steering", [&] { turn(); }},
      {"a booking", [&] { EXPECT_TRUE(book({.stream = "law", .from = now, .until = now + 1h}).is_change); }},
      {"revoke", [&] { EXPECT_THAT(tables.ids_behind({"ZOË 4711"}), testing::ElementsAre("s4711")); }},
      {"attendance", [&] { EXPECT_EQ(std::ranges::count(tables.attendance(lecture), '\n'), 101); }},
      {"a sweep", [&] { EXPECT_FALSE(tables.forget_expired(now, days(7))); }}};
  for (const auto& [name, query] : queries) EXPECT_LT(cost_of(query), kRows / 5) << name;
}

TEST_F(QueryCost, ExpiryGoesInSmallStepsPastALectureThatMustStay) {
  StudentTables tables = catalogue.students(now);
  const sys_seconds later = now + days(500);
  tables.add_stays({{LectureId{300}, "late", later, later + 1h}});
  std::vector<std::int64_t> costs;
  steps() = 0;
  EXPECT_TRUE(tables.forget_expired(later, days(7), [&] {
    costs.push_back(std::exchange(steps(), 0));
    return true;
  }));
  EXPECT_GE(costs.size(), kRows / 2500);
  EXPECT_LT(std::ranges::max(costs), 2 * std::ranges::min(costs) + steps());
  const auto left = open_database(path)->run(
      "SELECT (SELECT count(*) FROM stays), (SELECT count(*) FROM students), count(*) FROM folded_students",
      {});
  EXPECT_THAT(left.at(0), testing::ElementsAre("2", "0", "0"));
}

TEST_F(QueryCost, APartOfANameIsTextAndNoPattern) {
  StudentTables tables = catalogue.students(now);
  tables.note_student(now, {"x", "100%_Straße!", ""});
  for (const char* part : {"%", "_", "!", "STRASSE"})
    EXPECT_EQ(tables.find_students(part, 9).size(), 1U) << part;
}

}  // namespace
}  // namespace holdfast
