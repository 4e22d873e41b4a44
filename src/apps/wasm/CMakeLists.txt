# The viewer core, compiled a second time for the browser. A project has one C++ toolchain, hence the custom commands.
find_program(WASM_CXX clang++-19 REQUIRED)
find_file(XXHASH_HEADER xxhash.h REQUIRED)

# The host's other headers must stay out of sight.
set(xxhash_root ${CMAKE_CURRENT_BINARY_DIR}/xxhash)
file(MAKE_DIRECTORY ${xxhash_root})
file(CREATE_LINK ${XXHASH_HEADER} ${xxhash_root}/xxhash.h SYMBOLIC)

set(root ${PROJECT_SOURCE_DIR}/src)
set(flags --target=wasm32-wasi -std=c++20 -O2 -fno-exceptions -Wall -Wextra -Wno-missing-designated-field-initializers)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${root}
  ${root}/core/base/*.cpp ${root}/core/wire/*.cpp ${root}/core/repair/*.cpp ${root}/core/viewer/*.cpp
  ${root}/apps/wasm/*.cpp)

set(objects)
foreach(source ${sources})
  string(MAKE_C_IDENTIFIER ${source} name)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${name}.o)
  add_custom_command(OUTPUT ${object}
    COMMAND ${CMAKE_CXX_COMPILER_LAUNCHER} ${WASM_CXX} ${flags} -DXXH_INLINE_ALL= -I${root} -isystem ${xxhash_root}
      -MD -MF ${object}.d -c ${root}/${source} -o ${object}
    DEPENDS ${root}/${source}
    DEPFILE ${object}.d
    COMMENT "Building WebAssembly object ${source}"
    VERBATIM)
  list(APPEND objects ${object})
endforeach()

add_custom_command(OUTPUT ${CMAKE_BINARY_DIR}/web/viewer.wasm
  COMMAND ${CMAKE_COMMAND} -E make_directory ${CMAKE_BINARY_DIR}/web
  COMMAND ${WASM_CXX} ${flags} -mexec-model=reactor -Wl,--strip-all,--stack-first,-z,stack-size=1048576
    ${objects} -o ${CMAKE_BINARY_DIR}/web/viewer.wasm
  DEPENDS ${objects}
  COMMENT "Linking viewer.wasm"
  VERBATIM)
add_custom_target(viewer_wasm DEPENDS ${CMAKE_BINARY_DIR}/web/viewer.wasm)
