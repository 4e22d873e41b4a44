find_package(Boost 1.81 REQUIRED)
pkg_check_modules(ngtcp2 REQUIRED IMPORTED_TARGET GLOBAL libngtcp2_crypto_gnutls libngtcp2 libnghttp3)
holdfast_library(holdfast_base holdfast_net Boost::headers PkgConfig::ngtcp2)
