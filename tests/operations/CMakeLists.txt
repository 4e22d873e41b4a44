# These use the built program as an operator would. ctest lists the cases itself, so a new one needs no build.
set(left_out "^$")
if(HOLDFAST_SANITIZE OR HOLDFAST_FUZZ)
  # A sanitizer reserves terabytes of addresses, so it cannot start under a limit. It also keeps what is freed.
  set(left_out "^(memory|downloads)\\.")
endif()
holdfast_when_testing("
set(run [[${holdfast_run_isolated}]])
set(program [[$<TARGET_FILE:holdfast>]])
set(left_out [[${left_out}]])
set(lacks [[${holdfast_lacks}]])
include([[${CMAKE_CURRENT_SOURCE_DIR}/cases.cmake]])")

add_test(NAME operations.alert_rules COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)
set_tests_properties(operations.alert_rules PROPERTIES LABELS operations)
add_test(NAME operations.known_issues COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tools/known_issues.py)
set_tests_properties(operations.known_issues PROPERTIES LABELS operations)
