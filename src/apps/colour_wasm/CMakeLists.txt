holdfast_wasm_objects(objects SOURCES ${CMAKE_CURRENT_SOURCE_DIR}/colour.cpp FLAGS ${wasm_cxx_flags} -O2 -msimd128)
holdfast_wasm_module(colour OBJECTS ${objects})
