find_package(nlohmann_json REQUIRED)
holdfast_test(holdfast_check nlohmann_json::nlohmann_json)
