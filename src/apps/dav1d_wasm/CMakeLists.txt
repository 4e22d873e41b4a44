# dav1d for browsers that cannot decode AV1.
if(NOT EXISTS ${dav1d_source})
  add_custom_target(dav1d_wasm)
  return()
endif()

set(generated ${CMAKE_CURRENT_BINARY_DIR}/include)
block()
  set(VCS_TAG ${dav1d_version})
  set(DAV1D_API_VERSION_MAJOR 6)
  set(DAV1D_API_VERSION_MINOR 6)
  set(DAV1D_API_VERSION_PATCH 0)
  configure_file(${dav1d_source}/include/vcs_version.h.in ${generated}/vcs_version.h)
  configure_file(${dav1d_source}/include/dav1d/version.h.in ${generated}/version.h)

  # For transforms.cpp. The values are named t0 or in0 and so on, and the limits and flags stay as they are.
  file(READ ${dav1d_source}/src/itx_1d.c transforms)
  string(REGEX REPLACE "#include [^\n]*" "" transforms "${transforms}")
  string(REGEX REPLACE "int (t[0-9]|in)" "I32x4 \\1" transforms "${transforms}")
  string(REPLACE int32_t I32x4 transforms "${transforms}")
  file(CONFIGURE OUTPUT ${generated}/itx_1d_of_vectors.h CONTENT "@transforms@" @ONLY)
endblock()

set(flags -O3 -msimd128 -mbulk-memory -DNDEBUG -I${CMAKE_CURRENT_SOURCE_DIR}/platform
  -isystem ${generated} -isystem ${dav1d_source} -isystem ${dav1d_source}/include)
file(GLOB common ${dav1d_source}/src/*.c)
file(GLOB by_depth ${dav1d_source}/src/*_tmpl.c)
list(REMOVE_ITEM common ${by_depth})
file(GLOB own CONFIGURE_DEPENDS *.cpp)

holdfast_wasm_objects(objects SOURCES ${common} FLAGS ${flags} -x c -w)
holdfast_wasm_objects(objects SOURCES ${by_depth} FLAGS ${flags} -x c -w -DBITDEPTH=8)
holdfast_wasm_objects(objects SOURCES ${own} FLAGS ${flags} ${wasm_cxx_flags} -DBITDEPTH=8)
holdfast_wasm_module(dav1d OBJECTS ${objects} FLAGS -Wl,--wrap=dav1d_cdef_dsp_init_8bpc
  -Wl,--wrap=dav1d_loop_filter_dsp_init_8bpc -Wl,--wrap=dav1d_mc_dsp_init_8bpc
  -Wl,--wrap=dav1d_itx_dsp_init_8bpc)
