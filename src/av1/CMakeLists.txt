pkg_check_modules(aom REQUIRED IMPORTED_TARGET GLOBAL aom)
holdfast_library(holdfast_codec holdfast_net PkgConfig::aom)
