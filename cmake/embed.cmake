# Builds `file` into `target`, as the function `std::string_view holdfast::embedded::<name>()`.
function(holdfast_embed target name file)
  cmake_path(ABSOLUTE_PATH file)
  set(source ${CMAKE_CURRENT_BINARY_DIR}/embedded_${name}.cpp)
  file(CONFIGURE OUTPUT ${source} @ONLY CONTENT [[
#include <string_view>
asm(".pushsection .rodata\n"
    "holdfast_@name@_begin: .incbin \"@file@\"\n"
    "holdfast_@name@_end:\n"
    ".popsection");
extern "C" __attribute__((visibility("hidden"))) const char holdfast_@name@_begin[], holdfast_@name@_end[];
namespace holdfast::inline service::embedded {
std::string_view @name@() { return {holdfast_@name@_begin, holdfast_@name@_end}; }
}
]])
  target_sources(${target} PRIVATE ${source})
  set_source_files_properties(${source} PROPERTIES OBJECT_DEPENDS ${file})
endfunction()
