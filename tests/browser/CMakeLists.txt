# The tests themselves are in web/tests, beside the npm packages that drive the browsers.
set(web ${PROJECT_SOURCE_DIR}/web)
add_test(NAME browser.packages COMMAND ${PROJECT_SOURCE_DIR}/tools/install_npm.sh)
set_tests_properties(browser.packages PROPERTIES FIXTURES_SETUP npm LABELS browser)

file(GLOB files CONFIGURE_DEPENDS ${web}/tests/*.test.js)
foreach(file ${files})
  cmake_path(GET file STEM name)
  add_test(NAME browser.${name} COMMAND ${holdfast_run} node ${file})
  set_tests_properties(browser.${name} PROPERTIES
    FIXTURES_REQUIRED npm LABELS browser ENVIRONMENT HOLDFAST=$<TARGET_FILE:holdfast>)
endforeach()
set_property(TEST browser.recording APPEND PROPERTY LABELS recording)
set_tests_properties(browser.teaching_day PROPERTIES LABELS "browser;teaching-day")

set(next_release ${CMAKE_BINARY_DIR}/next-release)
add_test(NAME browser.next_release
  COMMAND ${holdfast_run} python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/next_release.py ${CMAKE_BINARY_DIR} ${next_release})
set_tests_properties(browser.next_release PROPERTIES FIXTURES_SETUP next_release LABELS browser)
set_property(TEST browser.upgrade APPEND PROPERTY FIXTURES_REQUIRED next_release)

get_directory_property(tests TESTS)
# These fail if one of their many processes must wait for a core.
set(timing_gaps browser.presenter browser.teaching_day browser.tree)
list(REMOVE_ITEM tests ${timing_gaps})
holdfast_when_testing("holdfast_schedule(SECONDS 60 BOOKING 200 TESTS ${tests})
holdfast_schedule(SECONDS 60 BOOKING 400 LEAST 400 TESTS ${timing_gaps})")
