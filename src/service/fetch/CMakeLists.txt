find_package(OpenSSL REQUIRED)
pkg_check_modules(curl REQUIRED IMPORTED_TARGET libcurl)
holdfast_library(holdfast_net PRIVATE holdfast_access holdfast_http OpenSSL::SSL PkgConfig::curl)
