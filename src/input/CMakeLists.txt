find_package(fmt REQUIRED)
pkg_check_modules(media REQUIRED IMPORTED_TARGET GLOBAL
  libavcodec libavdevice libavfilter libavformat libavutil libswresample libswscale opus cairo)
pkg_check_modules(srt REQUIRED IMPORTED_TARGET srt)
holdfast_library(holdfast_av1 PkgConfig::media PRIVATE fmt::fmt PkgConfig::srt)
