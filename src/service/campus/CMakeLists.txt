find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
holdfast_library(holdfast_admin holdfast_fetch PRIVATE holdfast_timetable fmt::fmt nlohmann_json::nlohmann_json)
target_compile_definitions(holdfast_campus PRIVATE HOLDFAST_VERSION="${PROJECT_VERSION}")
