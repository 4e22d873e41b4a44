find_package(fmt REQUIRED)
pkg_check_modules(ical REQUIRED IMPORTED_TARGET libical icu-i18n)
holdfast_library(holdfast_timetable PRIVATE fmt::fmt unistring PkgConfig::ical)
