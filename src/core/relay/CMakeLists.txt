find_package(Boost 1.81 REQUIRED)
pkg_check_modules(gnutls REQUIRED IMPORTED_TARGET GLOBAL gnutls)
holdfast_library(holdfast_fleet Boost::headers PRIVATE PkgConfig::gnutls)
