find_package(SQLite3 REQUIRED)
holdfast_library(holdfast_timetable PRIVATE SQLite::SQLite3)
