find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(holdfast ${sources})
target_compile_definitions(holdfast PRIVATE HOLDFAST_VERSION="${PROJECT_VERSION}")
target_link_libraries(holdfast PRIVATE
  CLI11::CLI11
  holdfast_access
  holdfast_base
  holdfast_search
  holdfast_sim
  holdfast_config
  holdfast_console
  holdfast_demo
  holdfast_server
  holdfast_check
  holdfast_trial
)
# With glibc's allocator a simulation takes half as long again. The sanitizers bring their own.
if(NOT HOLDFAST_SANITIZE AND NOT HOLDFAST_FUZZ)
  find_library(MIMALLOC mimalloc REQUIRED)
  target_link_libraries(holdfast PRIVATE ${MIMALLOC})
else()
  set_source_files_properties(out_of_memory.cpp PROPERTIES HEADER_FILE_ONLY ON)
endif()
