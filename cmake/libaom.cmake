# Defines the target holdfast::aom: a pinned build of libaom from conda-forge, which codes scrolling in under
# half the bytes that Debian 12's does. Both have one soname and ABI, so FFmpeg uses it too.
set(libaom_version 3.14.1)
set(libaom_build pl5321h57e6904_2)
set(libaom_sha256 bcfe516fdebf4503ab10c7968ee880774ce1adee6e055738ca53c81745cfdd58)
set(libaom_root ${CMAKE_BINARY_DIR}/libaom)
set(libaom_file ${libaom_root}/lib/libaom.so.${libaom_version})

function(holdfast_fetch_libaom)
  set(work ${CMAKE_BINARY_DIR}/conda)
  file(REMOVE_RECURSE ${work} ${libaom_root})
  file(COPY ${PROJECT_SOURCE_DIR}/tools/conda DESTINATION ${CMAKE_BINARY_DIR})
  execute_process(
    COMMAND sh -c "npm ci --silent --ignore-scripts --fetch-retry-mintimeout 1000 --fetch-retry-maxtimeout 3000 \
      && node locate.cjs aom ${libaom_version} ${libaom_build}"
    WORKING_DIRECTORY ${work} TIMEOUT 180 OUTPUT_VARIABLE url OUTPUT_STRIP_TRAILING_WHITESPACE)
  if(NOT url)
    return()
  endif()
  # With EXPECTED_HASH, a download that fails would stop CMake as a wrong file does.
  file(DOWNLOAD ${url} ${work}/aom.conda TLS_VERIFY ON INACTIVITY_TIMEOUT 60 STATUS status)
  if(NOT status MATCHES "^0;")
    return()
  endif()
  file(SHA256 ${work}/aom.conda found)
  if(NOT found STREQUAL libaom_sha256)
    message(FATAL_ERROR "${url} has the SHA-256 ${found}, and not ${libaom_sha256}")
  endif()
  file(ARCHIVE_EXTRACT INPUT ${work}/aom.conda DESTINATION ${work})
  set(stem aom-${libaom_version}-${libaom_build}.tar.zst)
  file(ARCHIVE_EXTRACT INPUT ${work}/info-${stem} DESTINATION ${work}/aom PATTERNS info/licenses)
  file(ARCHIVE_EXTRACT INPUT ${work}/pkg-${stem} DESTINATION ${work}/aom PATTERNS include lib/libaom.so*)
  file(RENAME ${work}/aom ${libaom_root})
  file(REMOVE_RECURSE ${work})
endfunction()

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64 AND NOT EXISTS ${libaom_file})
  holdfast_fetch_libaom()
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
