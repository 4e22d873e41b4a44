find_package(nlohmann_json REQUIRED)
pkg_check_modules(jwt REQUIRED IMPORTED_TARGET libjwt-gnutls)
holdfast_library(holdfast_net holdfast_settings PRIVATE nlohmann_json::nlohmann_json PkgConfig::jwt)
