find_package(nlohmann_json REQUIRED)
find_package(fmt REQUIRED)
holdfast_library(holdfast_sim)
target_link_libraries(holdfast_search PRIVATE nlohmann_json::nlohmann_json fmt::fmt)
