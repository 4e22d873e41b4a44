# libopus for browsers that cannot decode Opus. The linker leaves out its encoder.
if(NOT EXISTS ${opus_source})
  add_custom_target(opus_wasm)
  return()
endif()

set(flags -O2 -mbulk-memory -DNDEBUG -DOPUS_BUILD -DVAR_ARRAYS -DHAVE_LRINTF
  -isystem ${opus_source}/include -isystem ${opus_source}/celt -isystem ${opus_source}/silk)
file(GLOB sources ${opus_source}/celt/*.c ${opus_source}/silk/*.c)
list(FILTER sources EXCLUDE REGEX "_demo\\.c$")
list(APPEND sources ${opus_source}/src/opus.c ${opus_source}/src/opus_decoder.c ${opus_source}/src/extensions.c)

holdfast_wasm_objects(objects SOURCES ${sources} FLAGS ${flags} -isystem ${opus_source}/silk/float -x c -w)
holdfast_wasm_objects(objects SOURCES ${CMAKE_CURRENT_SOURCE_DIR}/exports.cpp FLAGS ${flags} ${wasm_cxx_flags})
holdfast_wasm_module(opus OBJECTS ${objects})
