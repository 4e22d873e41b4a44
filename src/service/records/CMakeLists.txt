find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
holdfast_library(holdfast_base fmt::fmt)
target_link_libraries(holdfast_records PRIVATE holdfast_net nlohmann_json::nlohmann_json)
