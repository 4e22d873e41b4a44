find_package(fmt REQUIRED)
pkg_check_modules(media REQUIRED IMPORTED_TARGET GLOBAL
  libavcodec libavdevice libavfilter libavformat libavutil libswresample libswscale opus cairo)
holdfast_library(holdfast_av1 holdfast_saved_stream holdfast_srt holdfast_ts holdfast_wire PkgConfig::media PRIVATE fmt::fmt)
