holdfast_test(holdfast_av1_kit holdfast_trial)
target_compile_definitions(input_test PRIVATE HOLDFAST_PROGRAM="$<TARGET_FILE:holdfast>")
add_dependencies(input_test holdfast)
