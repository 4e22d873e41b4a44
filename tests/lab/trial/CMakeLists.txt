find_package(nlohmann_json REQUIRED)
holdfast_test(holdfast_trial holdfast_access nlohmann_json::nlohmann_json)
target_compile_definitions(trial_test PRIVATE HOLDFAST_PROGRAM="$<TARGET_FILE:holdfast>")
add_dependencies(trial_test holdfast)
