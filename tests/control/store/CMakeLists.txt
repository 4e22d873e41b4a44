find_package(SQLite3 REQUIRED)
holdfast_test(holdfast_store holdfast_known_kit SQLite::SQLite3)
