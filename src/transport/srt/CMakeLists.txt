find_package(fmt REQUIRED)
pkg_check_modules(srt REQUIRED IMPORTED_TARGET srt)
holdfast_library(holdfast_net PRIVATE fmt::fmt PkgConfig::srt)
