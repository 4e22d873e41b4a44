find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
holdfast_library(holdfast_access holdfast_admin holdfast_door holdfast_encoder holdfast_http holdfast_input
                 holdfast_net holdfast_records holdfast_relay holdfast_settings)
target_link_libraries(holdfast_server PRIVATE holdfast_page nlohmann_json::nlohmann_json
                      spdlog::spdlog)
