# The tests themselves are in web/tests, beside the npm packages that drive the browsers.
set(web ${PROJECT_SOURCE_DIR}/web)
add_test(NAME browser.packages COMMAND npm ci --no-audit --no-fund WORKING_DIRECTORY ${web})
set_tests_properties(browser.packages PROPERTIES FIXTURES_SETUP npm LABELS browser)

file(GLOB files CONFIGURE_DEPENDS ${web}/tests/*.test.js)
foreach(file ${files})
  cmake_path(GET file STEM name)
  add_test(NAME browser.${name} COMMAND node ${file})
  set_tests_properties(browser.${name} PROPERTIES
    FIXTURES_REQUIRED npm LABELS browser PROCESSORS 2 ENVIRONMENT HOLDFAST=$<TARGET_FILE:holdfast>)
endforeach()
set_property(TEST browser.recording APPEND PROPERTY LABELS recording)
set_tests_properties(browser.teaching_day PROPERTIES LABELS "browser;teaching-day" PROCESSORS 4)
# It times a class's gaps.
set_tests_properties(browser.presenter PROPERTIES RUN_SERIAL TRUE)

set(next_release ${CMAKE_BINARY_DIR}/next-release)
add_test(NAME browser.next_release
  COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/next_release.py ${CMAKE_BINARY_DIR} ${next_release})
set_tests_properties(browser.next_release PROPERTIES FIXTURES_SETUP next_release LABELS browser PROCESSORS 4 COST 300)
set_property(TEST browser.upgrade APPEND PROPERTY FIXTURES_REQUIRED next_release)
