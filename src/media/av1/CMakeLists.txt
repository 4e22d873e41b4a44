pkg_check_modules(dav1d REQUIRED IMPORTED_TARGET GLOBAL dav1d)
holdfast_library(holdfast_source holdfast_net holdfast::aom PkgConfig::dav1d)
