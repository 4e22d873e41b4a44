find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
holdfast_library(holdfast_config holdfast_fetch
  PRIVATE holdfast_access holdfast_captions holdfast_http holdfast_quic holdfast_srt holdfast_bulletin holdfast_placement holdfast_recording_note fmt::fmt nlohmann_json::nlohmann_json)
target_compile_definitions(holdfast_console PRIVATE HOLDFAST_VERSION="${PROJECT_VERSION}")
