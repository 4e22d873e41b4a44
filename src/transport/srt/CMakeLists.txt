find_package(fmt REQUIRED)
pkg_check_modules(srt REQUIRED IMPORTED_TARGET GLOBAL srt)
holdfast_library(holdfast_net holdfast_ts holdfast_wire PRIVATE fmt::fmt PkgConfig::srt)
