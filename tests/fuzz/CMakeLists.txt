# Makes <name>_fuzzer.cpp a libFuzzer program that links the other arguments. Without HOLDFAST_FUZZ it is
# only compiled, so that it cannot rot.
function(holdfast_fuzzer name)
  if(HOLDFAST_FUZZ)
    add_executable(${name}_fuzzer ${name}_fuzzer.cpp)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name}_fuzzer OBJECT ${name}_fuzzer.cpp)
  endif()
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
  add_dependencies(fuzzers ${name}_fuzzer)
endfunction()
add_custom_target(fuzzers)

holdfast_fuzzer(ticket holdfast_access)
holdfast_fuzzer(records holdfast_check)
holdfast_fuzzer(contact holdfast_net)
holdfast_fuzzer(quic_server holdfast_quic)
holdfast_fuzzer(quic_session holdfast_quic)
