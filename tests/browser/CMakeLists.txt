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
