find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
file(GLOB needed CONFIGURE_DEPENDS ../viewer/viewer.cpp ../relay/relay.cpp ../encoder/encoder.cpp ../check/check.cpp)
list(LENGTH needed present)
if(present LESS 4)
  list(FILTER sources EXCLUDE REGEX "/(demo|encoder|relay|sim|search)_command")
endif()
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
