find_program(ESBUILD esbuild REQUIRED)
find_program(GZIP gzip REQUIRED)

set(web ${PROJECT_SOURCE_DIR}/web)
set(built ${CMAKE_BINARY_DIR}/web)
file(GLOB_RECURSE scripts CONFIGURE_DEPENDS ${web}/src/*.ts)

add_custom_command(OUTPUT ${built}/decoder-trial.json
  COMMAND make_decoder_trial ${built}/decoder-trial.json DEPENDS make_decoder_trial VERBATIM)

add_custom_command(OUTPUT ${built}/player.js ${built}/worker.js ${built}/decoder.js
  ${built}/presenter.js ${built}/sender.js ${built}/instructor.js
  COMMAND ${CMAKE_COMMAND} -E env NODE_PATH=${built}
    ${ESBUILD} player=${web}/src/page/main.ts worker=${web}/src/worker/main.ts
    decoder=${web}/src/decoder/main.ts
    presenter=${web}/src/presenter/main.ts sender=${web}/src/presenter/sender/main.ts
    instructor=${web}/src/instructor/main.ts
    --bundle --minify --loader:.wasm=binary --target=es2020 --log-level=warning --outdir=${built}
  DEPENDS ${scripts} ${built}/decoder-trial.json ${built}/colour.wasm
  COMMENT "Bundling the player"
  VERBATIM)

set(styles ${web}/static/player.css ${web}/static/presenter.css ${web}/static/instructor.css)
add_custom_command(OUTPUT ${built}/player.css ${built}/presenter.css ${built}/instructor.css
  COMMAND ${ESBUILD} ${styles} --bundle --minify-whitespace --log-level=warning --outdir=${built}
  DEPENDS ${styles} ${web}/static/base.css ${web}/static/desk.css ${web}/static/forum.css
  VERBATIM)

set(named_by_hash ${built}/player.css ${built}/player.js ${built}/worker.js ${built}/viewer.wasm
  ${built}/decoder.js ${dav1d_wasm} ${opus_wasm} ${hls_js}
  ${built}/presenter.css ${built}/presenter.js ${built}/sender.js ${built}/instructor.css ${built}/instructor.js)
set(pages ${web}/static/index.html ${web}/static/presenter.html ${web}/static/instructor.html)
add_custom_command(OUTPUT ${built}/index.html ${built}/presenter.html ${built}/instructor.html ${built}/folder.txt
  COMMAND ${CMAKE_COMMAND} "-Dfiles=${named_by_hash}" "-Dpages=${pages}" -Dbuilt=${built}
    -P ${CMAKE_CURRENT_SOURCE_DIR}/name_files.cmake
  DEPENDS ${named_by_hash} ${pages} name_files.cmake
  VERBATIM)

function(embed_asset name file)
  set(packed ${CMAKE_CURRENT_BINARY_DIR}/${name}.gz)
  add_custom_command(OUTPUT ${packed} COMMAND ${GZIP} -9nc ${file} > ${packed} DEPENDS ${file} VERBATIM)
  holdfast_embed(holdfast_page ${name} ${file})
  holdfast_embed(holdfast_page ${name}_gz ${packed})
endfunction()

holdfast_library(holdfast_base)
add_dependencies(holdfast_page viewer_wasm dav1d_wasm opus_wasm colour_wasm)
holdfast_embed(holdfast_page page_folder ${built}/folder.txt)
embed_asset(player_html ${built}/index.html)
embed_asset(presenter_html ${built}/presenter.html)
embed_asset(presenter_css ${built}/presenter.css)
embed_asset(presenter_js ${built}/presenter.js)
embed_asset(sender_js ${built}/sender.js)
embed_asset(instructor_html ${built}/instructor.html)
embed_asset(instructor_css ${built}/instructor.css)
embed_asset(instructor_js ${built}/instructor.js)
embed_asset(player_css ${built}/player.css)
embed_asset(licenses_txt ${player_licenses})
embed_asset(player_icon ${web}/static/icon.svg)
embed_asset(player_js ${built}/player.js)
embed_asset(worker_js ${built}/worker.js)
embed_asset(viewer_wasm ${built}/viewer.wasm)
embed_asset(decoder_js ${built}/decoder.js)
embed_asset(dav1d_wasm ${dav1d_wasm})
embed_asset(opus_wasm ${opus_wasm})
embed_asset(hls_js ${hls_js})
