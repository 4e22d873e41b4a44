# Defines the target holdfast::aom: a pinned build of libaom from conda-forge, which codes scrolling in under
# half the bytes that Debian 12's does. Both have one soname and ABI, so FFmpeg uses it too.
set(libaom_version 3.14.1)
set(libaom_build pl5321h57e6904_2)
set(libaom_sha256 bcfe516fdebf4503ab10c7968ee880774ce1adee6e055738ca53c81745cfdd58)
set(libaom_root ${CMAKE_BINARY_DIR}/libaom)
set(libaom_file ${libaom_root}/lib/libaom.so.${libaom_version})

include(${CMAKE_CURRENT_LIST_DIR}/conda.cmake)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64 AND NOT EXISTS ${libaom_file})
  holdfast_fetch_from_conda(aom ${libaom_version} ${libaom_build} ${libaom_sha256} ${libaom_root}
    include lib/libaom.so*)
endif()

if(EXISTS ${libaom_file})
  add_library(holdfast::aom SHARED IMPORTED GLOBAL)
  set_target_properties(holdfast::aom PROPERTIES IMPORTED_LOCATION ${libaom_file} IMPORTED_SONAME libaom.so.3
    INTERFACE_INCLUDE_DIRECTORIES ${libaom_root}/include)
  # One search path serves both places. CMake would pad its own with entries that mean the current folder.
  set(CMAKE_BUILD_WITH_INSTALL_RPATH ON)
  set(CMAKE_INSTALL_RPATH $ORIGIN/../lib/holdfast $ORIGIN/libaom/lib)
  install(FILES ${libaom_file} DESTINATION lib/holdfast RENAME libaom.so.3)
  install(FILES ${libaom_root}/info/licenses/LICENSE DESTINATION share/doc/holdfast RENAME copyright.libaom)
else()
  # A host that reaches only Debian's packages must still be able to build.
  set(lack "libaom ${libaom_version} could not be had from conda-forge")
  if(NOT CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
    set(lack "libaom ${libaom_version} is pinned only for x86_64")
  endif()
  list(APPEND holdfast_lacks ${lack})
  message(WARNING "${lack}, so this build uses the system's, and cannot be packaged. "
    "With Debian 12's, scrolling takes over twice the bytes.")
  pkg_check_modules(aom REQUIRED IMPORTED_TARGET GLOBAL aom)
  add_library(holdfast::aom ALIAS PkgConfig::aom)
endif()
