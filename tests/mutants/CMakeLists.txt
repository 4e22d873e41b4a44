# run.py builds and judges the mutants. This only notices at once when an edit to the cores strands one.
add_test(NAME mutants.EachStillApplies COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.py --match-only)
