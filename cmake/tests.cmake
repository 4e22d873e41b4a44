# How tests are registered and started.
find_package(GTest REQUIRED)
include(GoogleTest)
enable_testing()

# The tests of these folders read no clock, so they may wait for a core.
set(holdfast_simulated check encoder feared played relay sim viewer)

# What a test's command begins with: in the machine's network, and in its own.
set(holdfast_run ${PROJECT_SOURCE_DIR}/tools/run_test.py)
set(holdfast_run_isolated ${holdfast_run})
if(HOLDFAST_ISOLATE_TESTS)
  list(APPEND holdfast_run_isolated ${PROJECT_SOURCE_DIR}/tools/own_network.sh)
endif()

# Has ctest run `code` once it knows the current folder's tests. The code may use schedule.cmake.
function(holdfast_when_testing code)
  set(times plain)
  if(HOLDFAST_SANITIZE)
    set(times sanitized)
  endif()
  set(script ${CMAKE_CURRENT_BINARY_DIR}/when_testing.cmake)
  file(GENERATE OUTPUT ${script} CONTENT "
set(holdfast_build [[${PROJECT_BINARY_DIR}]])
set(holdfast_times [[${PROJECT_SOURCE_DIR}/tests/times/${times}.txt]])
include([[${PROJECT_SOURCE_DIR}/cmake/schedule.cmake]])
${code}
")
  add_subdirectory(${PROJECT_SOURCE_DIR}/cmake/when_testing when_testing)
endfunction()

# Makes the current folder the GoogleTest program <folder>_test; the arguments are what it links.
function(holdfast_test)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE GTest::gtest_main GTest::gmock holdfast_known_kit ${ARGN})
  target_compile_definitions(${name}_test PRIVATE HOLDFAST_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  set(run ${holdfast_run_isolated})
  if(name IN_LIST holdfast_simulated)
    set(run ${holdfast_run})
    set(kind SIMULATED)
  endif()
  set_target_properties(${name}_test PROPERTIES CROSSCOMPILING_EMULATOR "${run}")
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120
    PROPERTIES LABELS ${name})
  holdfast_when_testing("holdfast_schedule(${kind} SECONDS 1 BOOKING 50 TESTS \${${name}_test_TESTS})")
endfunction()
