find_package(nlohmann_json REQUIRED)
pkg_check_modules(eddsa REQUIRED IMPORTED_TARGET hogweed nettle)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
holdfast_library(holdfast_timetable PRIVATE holdfast_net nlohmann_json::nlohmann_json PkgConfig::eddsa PkgConfig::zstd)
