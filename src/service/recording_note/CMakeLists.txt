find_package(nlohmann_json REQUIRED)
holdfast_library(holdfast_wire PRIVATE nlohmann_json::nlohmann_json)
