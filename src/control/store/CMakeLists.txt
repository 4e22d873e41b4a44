find_package(SQLite3 REQUIRED)
pkg_check_modules(libpq REQUIRED IMPORTED_TARGET libpq)
holdfast_library(holdfast_copy holdfast_forum holdfast_steering PRIVATE SQLite::SQLite3 PkgConfig::libpq unistring)
