find_package(nlohmann_json REQUIRED)
holdfast_library(holdfast_input PRIVATE holdfast_access holdfast_admin holdfast_bulletin holdfast_console holdfast_http holdfast_timetable holdfast_trial
                 nlohmann_json::nlohmann_json)
