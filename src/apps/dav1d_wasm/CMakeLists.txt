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
  -Wl,--wrap=dav1d_loop_filter_dsp_init_8bpc -Wl,--wrap=dav1d_mc_dsp_init_8bpc)
