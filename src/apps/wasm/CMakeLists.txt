# The viewer core, compiled a second time for the browser.
find_file(XXHASH_HEADER xxhash.h REQUIRED)

# The host's other headers must stay out of sight.
set(xxhash_root ${CMAKE_CURRENT_BINARY_DIR}/xxhash)
file(MAKE_DIRECTORY ${xxhash_root})
file(CREATE_LINK ${XXHASH_HEADER} ${xxhash_root}/xxhash.h SYMBOLIC)

set(root ${PROJECT_SOURCE_DIR}/src)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS
  ${root}/core/base/*.cpp ${root}/core/wire/*.cpp ${root}/core/repair/*.cpp ${root}/core/viewer/*.cpp
  ${root}/core/captions/caption_log.cpp ${root}/core/captions/caption_reader.cpp ${root}/core/captions/transcript.cpp
  ${root}/core/forum/forum_terms.cpp ${root}/core/forum/viewer_forum.cpp
  ${root}/apps/wasm/*.cpp)
holdfast_wasm_objects(objects SOURCES ${sources} FLAGS ${wasm_cxx_flags} -O2 -DXXH_INLINE_ALL= -isystem ${xxhash_root})
holdfast_wasm_module(viewer OBJECTS ${objects})
