find_package(nlohmann_json REQUIRED)
pkg_check_modules(eddsa REQUIRED IMPORTED_TARGET hogweed nettle)
holdfast_library(holdfast_timetable PRIVATE holdfast_net nlohmann_json::nlohmann_json PkgConfig::eddsa)
