find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
pkg_check_modules(curl REQUIRED IMPORTED_TARGET libcurl)
holdfast_library(holdfast_config
  PRIVATE holdfast_access holdfast_captions holdfast_http holdfast_quic holdfast_srt holdfast_timetable fmt::fmt nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::curl)
target_compile_definitions(holdfast_console PRIVATE HOLDFAST_VERSION="${PROJECT_VERSION}")
