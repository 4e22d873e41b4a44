find_package(nlohmann_json REQUIRED)
holdfast_library(holdfast_records)
target_link_libraries(holdfast_check PRIVATE holdfast_net nlohmann_json::nlohmann_json Threads::Threads)
