# Builds for the browser. A project has one C++ toolchain, hence the custom commands.
find_program(WASM_CXX clang++-19 REQUIRED)
set(wasm_cxx_flags -std=c++20 -fno-exceptions -Wall -Wextra -Wno-missing-designated-field-initializers
  -I${PROJECT_SOURCE_DIR}/src)

# Appends an object file for each of SOURCES to the list that `objects_name` names.
function(holdfast_wasm_objects objects_name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" "SOURCES;FLAGS")
  foreach(source ${arg_SOURCES})
    cmake_path(RELATIVE_PATH source BASE_DIRECTORY ${PROJECT_SOURCE_DIR}/src OUTPUT_VARIABLE name)
    string(MAKE_C_IDENTIFIER ${name} object)
    set(object ${CMAKE_CURRENT_BINARY_DIR}/${object}.o)
    add_custom_command(OUTPUT ${object}
      COMMAND ${CMAKE_CXX_COMPILER_LAUNCHER} ${WASM_CXX} --target=wasm32-wasi ${arg_FLAGS}
        -MD -MF ${object}.d -c ${source} -o ${object}
      DEPENDS ${source}
      DEPFILE ${object}.d
      COMMENT "Building WebAssembly object ${name}"
      VERBATIM)
    list(APPEND ${objects_name} ${object})
  endforeach()
  set(${objects_name} ${${objects_name}} PARENT_SCOPE)
endfunction()

# Links web/`name`.wasm, as the target `name`_wasm.
function(holdfast_wasm_module name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" "OBJECTS;FLAGS")
  set(module ${CMAKE_BINARY_DIR}/web/${name}.wasm)
  add_custom_command(OUTPUT ${module}
    COMMAND ${CMAKE_COMMAND} -E make_directory ${CMAKE_BINARY_DIR}/web
    COMMAND ${WASM_CXX} --target=wasm32-wasi -mexec-model=reactor ${arg_FLAGS}
      -Wl,--strip-all,--stack-first,-z,stack-size=1048576 ${arg_OBJECTS} -o ${module}
    DEPENDS ${arg_OBJECTS}
    COMMENT "Linking ${name}.wasm"
    VERBATIM)
  add_custom_target(${name}_wasm DEPENDS ${module})
endfunction()
