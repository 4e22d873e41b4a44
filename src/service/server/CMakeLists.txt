find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
holdfast_library(holdfast_access holdfast_admin holdfast_http holdfast_net holdfast_plan holdfast_records holdfast_settings holdfast_srt
  PRIVATE nlohmann_json::nlohmann_json spdlog::spdlog)
