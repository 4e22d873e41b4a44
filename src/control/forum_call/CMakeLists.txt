find_package(nlohmann_json REQUIRED)
holdfast_library(holdfast_forum PRIVATE nlohmann_json::nlohmann_json)
