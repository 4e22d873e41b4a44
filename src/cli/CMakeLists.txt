find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(holdfast ${sources})
target_compile_definitions(holdfast PRIVATE HOLDFAST_VERSION="${PROJECT_VERSION}")
target_link_libraries(holdfast PRIVATE
  CLI11::CLI11
  holdfast_access
  holdfast_base
  holdfast_config
  holdfast_console
  holdfast_check
  holdfast_trial
)
