find_package(nlohmann_json REQUIRED)
holdfast_test(holdfast_admin nlohmann_json::nlohmann_json)
