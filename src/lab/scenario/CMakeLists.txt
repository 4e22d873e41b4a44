find_package(nlohmann_json REQUIRED)
find_package(fmt REQUIRED)
holdfast_library(holdfast_synthetic)
target_link_libraries(holdfast_scenario PRIVATE holdfast_placement nlohmann_json::nlohmann_json fmt::fmt)
