find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_program(ESBUILD esbuild REQUIRED)

holdfast_library(holdfast_access holdfast_encoder holdfast_http holdfast_net holdfast_relay
  PRIVATE fmt::fmt nlohmann_json::nlohmann_json prometheus-cpp::core)
target_compile_definitions(holdfast_admin PRIVATE HOLDFAST_VERSION="${PROJECT_VERSION}")

set(page ${PROJECT_SOURCE_DIR}/web/fleet)
file(GLOB scripts CONFIGURE_DEPENDS ${page}/*.ts)
add_custom_command(OUTPUT fleet.js campus.js
  COMMAND ${ESBUILD} fleet=${page}/main.ts campus=${page}/campus.ts --bundle --minify --target=es2020 --log-level=warning --outdir=.
  DEPENDS ${scripts}
  COMMENT "Bundling the fleet page"
  VERBATIM)
holdfast_embed(holdfast_admin campus_script ${CMAKE_CURRENT_BINARY_DIR}/campus.js)
holdfast_embed(holdfast_admin campus_page ${page}/campus.html)
holdfast_embed(holdfast_admin fleet_script ${CMAKE_CURRENT_BINARY_DIR}/fleet.js)
holdfast_embed(holdfast_admin fleet_page ${page}/index.html)
holdfast_embed(holdfast_admin fleet_style ${page}/fleet.css)
