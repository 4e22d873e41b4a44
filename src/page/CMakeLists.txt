find_program(ESBUILD esbuild REQUIRED)

set(web ${PROJECT_SOURCE_DIR}/web)
set(built ${CMAKE_BINARY_DIR}/web)
file(GLOB_RECURSE scripts CONFIGURE_DEPENDS ${web}/src/*.ts)
file(GLOB static_files CONFIGURE_DEPENDS ${web}/static/*)

add_custom_command(OUTPUT ${built}/player.js ${built}/worker.js
  COMMAND ${ESBUILD} player=${web}/src/page/main.ts worker=${web}/src/worker/main.ts
    --bundle --minify --target=es2020 --log-level=warning --outdir=${built}
  DEPENDS ${scripts}
  COMMENT "Bundling the player"
  VERBATIM)

set(files ${static_files} ${built}/player.js ${built}/worker.js ${built}/viewer.wasm)
add_custom_command(OUTPUT ${CMAKE_CURRENT_BINARY_DIR}/page_files.inc
  COMMAND ${CMAKE_COMMAND} "-DFILES=${files}" -DOUTPUT=page_files.inc -P ${CMAKE_CURRENT_SOURCE_DIR}/embed.cmake
  DEPENDS ${files} embed.cmake viewer_wasm
  COMMENT "Embedding the player"
  VERBATIM)

holdfast_library(holdfast_base)
target_sources(holdfast_page PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/page_files.inc)
target_include_directories(holdfast_page SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
