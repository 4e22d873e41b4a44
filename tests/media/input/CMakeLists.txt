holdfast_test(holdfast_av1_kit holdfast_known_kit holdfast_rtmp holdfast_trial)
target_compile_definitions(input_test PRIVATE HOLDFAST_PROGRAM="$<TARGET_FILE:holdfast>"
  INPUT_TESTS="${CMAKE_CURRENT_SOURCE_DIR}")
add_dependencies(input_test holdfast)
