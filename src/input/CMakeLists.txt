pkg_check_modules(media REQUIRED IMPORTED_TARGET GLOBAL
  libavcodec libavdevice libavformat libavutil libswresample libswscale opus cairo)
holdfast_library(holdfast_av1 PkgConfig::media)
