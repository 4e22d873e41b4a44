pkg_check_modules(aom REQUIRED IMPORTED_TARGET GLOBAL aom)
pkg_check_modules(dav1d REQUIRED IMPORTED_TARGET GLOBAL dav1d)
holdfast_library(holdfast_codec holdfast_net PkgConfig::aom PkgConfig::dav1d)
