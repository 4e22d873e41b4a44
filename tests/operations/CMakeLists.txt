# These use the built program as an operator would. Exit code 77 says that a test needs root.
file(GLOB files CONFIGURE_DEPENDS *_test.py)
if(HOLDFAST_SANITIZE OR HOLDFAST_FUZZ)
  # A sanitizer reserves terabytes of addresses, so it cannot start under a limit. It also keeps what is freed.
  list(FILTER files EXCLUDE REGEX "(memory|downloads)_test")
endif()
foreach(file ${files})
  cmake_path(GET file STEM name)
  string(REGEX REPLACE "_test$" "" name ${name})
  add_test(NAME operations.${name} COMMAND python3 -B ${file})
  set_tests_properties(operations.${name} PROPERTIES
    LABELS operations PROCESSORS 2 SKIP_RETURN_CODE 77 ENVIRONMENT HOLDFAST=$<TARGET_FILE:holdfast>)
endforeach()
set_property(TEST operations.recording APPEND PROPERTY LABELS recording)
# The longest start first, or the run ends by waiting minutes for them alone.
set_tests_properties(operations.thin_links operations.standby_input PROPERTIES COST 300)
# It times a class's gaps.
set_tests_properties(operations.pool PROPERTIES RUN_SERIAL TRUE)
if(holdfast_lacks)
  # It installs the package, which this build may not make.
  set_tests_properties(operations.manual PROPERTIES DISABLED TRUE)
endif()
add_test(NAME operations.alert_rules COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)
set_tests_properties(operations.alert_rules PROPERTIES LABELS operations)
add_test(NAME operations.known_issues COMMAND python3 -B ${PROJECT_SOURCE_DIR}/tools/known_issues.py)
set_tests_properties(operations.known_issues PROPERTIES LABELS operations)
