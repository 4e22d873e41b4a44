add_test(NAME layers.violations COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/layers_test.py)
set_tests_properties(layers.violations PROPERTIES LABELS layers)
