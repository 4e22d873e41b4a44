# Read by ctest. Makes each case of this folder the test operations.FILE.CLASS.METHOD.
execute_process(COMMAND python3 -B ${CMAKE_CURRENT_LIST_DIR}/list_cases.py
  OUTPUT_VARIABLE cases OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
string(REPLACE "\n" ";" cases "${cases}")
list(FILTER cases EXCLUDE REGEX "${left_out}")

foreach(case ${cases})
  string(REGEX MATCH "^([^.]+)\\.?(.*)" case ${case})
  set(file ${CMAKE_MATCH_1})
  set(test operations.${case})
  add_test(${test} ${run} python3 -B ${CMAKE_CURRENT_LIST_DIR}/${file}_test.py ${CMAKE_MATCH_2})
  # Exit code 77 says that a test needs root.
  set_tests_properties(${test} PROPERTIES LABELS operations ENVIRONMENT HOLDFAST=${program}
    SKIP_RETURN_CODE 77 SKIP_REGULAR_EXPRESSION "\nOK \\(skipped=")
  set(least 0)
  if(file STREQUAL "recording")
    set_tests_properties(${test} PROPERTIES LABELS recording)
  elseif(file STREQUAL "pool")
    # It times a class's gaps.
    set(least 200)
  elseif(file STREQUAL "manual" AND lacks)
    # It installs the package, which this build may not make.
    set_tests_properties(${test} PROPERTIES DISABLED TRUE)
  endif()
  holdfast_schedule(SECONDS 40 BOOKING 40 LEAST ${least} TESTS ${test})
endforeach()
