# Saved scenarios, played in `sim` and held to all twelve checks. misses.toml has those that are expected to fail.
if(HOLDFAST_SANITIZE OR HOLDFAST_FUZZ)
  # The tests of tests/lab/sim run the same code, and these would take an hour.
  return()
endif()

# The arguments after SHARE are patterns of files.
function(holdfast_play seeds share)
  list(TRANSFORM ARGN PREPEND ${PROJECT_SOURCE_DIR}/)
  file(GLOB files CONFIGURE_DEPENDS ${ARGN})
  foreach(file ${files})
    cmake_path(GET file STEM name)
    if(NOT TEST played.${name})
      add_test(NAME played.${name}
        COMMAND ${holdfast_run} python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/play.py
          $<TARGET_FILE:holdfast> ${file} ${seeds} ${share})
      set_tests_properties(played.${name} PROPERTIES LABELS played)
    endif()
  endforeach()
endfunction()

foreach(name faults full-house quarrybend quarrybend-full rough-day rough-tree small-fleet small-fleet-full)
  holdfast_play(1 5 scenarios/${name}.json)
endforeach()
holdfast_play(1 5 scenarios/dense-lecture.json)
holdfast_play(1 1 scenarios/dense-gigabit.json scenarios/ten-at-once.json)
holdfast_play(1 100 scenarios/open-day.json)
holdfast_play(1 20 scenarios/three-hosts.json)
foreach(name check-11-switched-off even-split lossy-leader sick-relay)
  holdfast_play(1 1 scenarios/cases/${name}.json)
endforeach()
holdfast_play(1 1 tools/outside_check/scenarios/*.json tests/lab/played/open/*.json)
holdfast_play(24 1 scenarios/cases/crowded-door.json tests/lab/sim/found/far_viewer_is_left_on_tcp.json)
holdfast_play(10 1 scenarios/deep-queues.json tests/lab/sim/found/*.json)

get_directory_property(tests TESTS)
holdfast_when_testing("holdfast_schedule(SIMULATED SECONDS 5 BOOKING 100 TESTS ${tests})")
