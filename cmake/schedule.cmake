# Read by ctest, to run as many tests at once as the cores can bear: journal/ci-time.md.
# A test in real time books the cores that it used when it was last timed. Simulations take what those leave idle.
include_guard(GLOBAL)
cmake_policy(VERSION 3.25)

# Tests come in bursts, so their averages may book only this much of a core, in hundredths.
set(bookable 50)
set(least_booking 20)
# A simulation that takes more CPU goes before the others, or the run would end by waiting for it.
set(longest_idle_s 220)

set(jobs $ENV{JOBS})
if(NOT jobs)
  execute_process(COMMAND nproc OUTPUT_VARIABLE jobs OUTPUT_STRIP_TRAILING_WHITESPACE)
endif()
# Two runs that share a machine set this, so that either can fill it once the other has ended.
set(idle_jobs $ENV{IDLE_JOBS})
if(NOT idle_jobs)
  set(idle_jobs ${jobs})
endif()
math(EXPR most_booking "${jobs} * ${bookable}")
set(CTEST_RESOURCE_SPEC_FILE ${holdfast_build}/Testing/cores-${jobs}-${idle_jobs}.json)
file(CONFIGURE OUTPUT ${CTEST_RESOURCE_SPEC_FILE} @ONLY CONTENT [[
{"version": {"major": 1, "minor": 0},
 "local": [{"booked": [{"id": "0", "slots": @most_booking@}], "idle": [{"id": "0", "slots": @idle_jobs@}]}]}
]])

file(STRINGS ${holdfast_times} rows REGEX "^[0-9]")
foreach(row IN LISTS rows)
  string(REGEX MATCH "^([0-9]+) ([0-9]+) (.+)" row "${row}")
  set("seconds_${CMAKE_MATCH_3}" ${CMAKE_MATCH_1})
  set("booking_${CMAKE_MATCH_3}" ${CMAKE_MATCH_2})
endforeach()

# A test that has not been timed is taken to need SECONDS and BOOKING. None books less than LEAST.
function(holdfast_schedule)
  cmake_parse_arguments(PARSE_ARGV 0 arg "SIMULATED" "SECONDS;BOOKING;LEAST" "TESTS")
  foreach(test IN LISTS arg_TESTS)
    set(seconds ${arg_SECONDS})
    set(booking ${arg_BOOKING})
    if(DEFINED "seconds_${test}")
      set(seconds ${seconds_${test}})
      set(booking ${booking_${test}})
    endif()
    if(arg_SIMULATED)
      math(EXPR cost "${seconds} * ${booking} / 100")
      set(priority idle)
      if(cost GREATER longest_idle_s)
        set(priority low)
      endif()
      set_tests_properties("${test}" PROPERTIES RESOURCE_GROUPS idle:1 COST ${cost} TIMEOUT 1500
        ENVIRONMENT TEST_PRIORITY=${priority})
      continue()
    endif()
    foreach(least ${least_booking} ${arg_LEAST})
      if(booking LESS least)
        set(booking ${least})
      endif()
    endforeach()
    if(booking GREATER most_booking)
      set(booking ${most_booking})
    endif()
    # The longest start first. So do the widest, which find no room once narrow ones fill each gap.
    math(EXPR cost "${seconds} * (100 + ${booking}) / 100")
    set_tests_properties("${test}" PROPERTIES RESOURCE_GROUPS booked:${booking} COST ${cost})
  endforeach()
endfunction()
