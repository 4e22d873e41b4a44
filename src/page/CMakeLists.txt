find_program(ESBUILD esbuild REQUIRED)

set(web ${PROJECT_SOURCE_DIR}/web)
set(built ${CMAKE_BINARY_DIR}/web)
file(GLOB_RECURSE scripts CONFIGURE_DEPENDS ${web}/src/*.ts)

add_custom_command(OUTPUT ${built}/player.js ${built}/worker.js
  COMMAND ${ESBUILD} player=${web}/src/page/main.ts worker=${web}/src/worker/main.ts
    --bundle --minify --target=es2020 --log-level=warning --outdir=${built}
  DEPENDS ${scripts}
  COMMENT "Bundling the player"
  VERBATIM)

holdfast_library(holdfast_base)
add_dependencies(holdfast_page viewer_wasm)
holdfast_embed(holdfast_page player_html ${web}/static/index.html)
holdfast_embed(holdfast_page player_css ${web}/static/player.css)
holdfast_embed(holdfast_page player_icon ${web}/static/icon.svg)
holdfast_embed(holdfast_page player_js ${built}/player.js)
holdfast_embed(holdfast_page worker_js ${built}/worker.js)
holdfast_embed(holdfast_page viewer_wasm ${built}/viewer.wasm)
