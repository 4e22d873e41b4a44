find_package(nlohmann_json REQUIRED)
holdfast_test(holdfast_campus nlohmann_json::nlohmann_json)
