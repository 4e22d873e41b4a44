find_package(Boost 1.81 REQUIRED CONFIG)
find_package(nlohmann_json REQUIRED)
holdfast_library(holdfast_check holdfast_settings holdfast_swarm)
target_link_libraries(holdfast_trial PRIVATE holdfast_access Boost::headers nlohmann_json::nlohmann_json)
