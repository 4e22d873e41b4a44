find_package(tl-expected REQUIRED)
pkg_check_modules(gnutls REQUIRED IMPORTED_TARGET GLOBAL gnutls)
holdfast_library(holdfast_base tl::expected PkgConfig::gnutls Threads::Threads)
