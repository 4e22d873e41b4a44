# Unpacks the licences of one build of a conda-forge package into `root`, and the files that the further arguments
# match. If the package cannot be had, `root` is left missing.
function(holdfast_fetch_from_conda name version build sha256 root)
  set(work ${CMAKE_BINARY_DIR}/conda)
  file(REMOVE_RECURSE ${work} ${root})
  file(COPY ${PROJECT_SOURCE_DIR}/tools/conda DESTINATION ${CMAKE_BINARY_DIR})
  execute_process(
    COMMAND sh -c "npm ci --silent --ignore-scripts --fetch-retry-mintimeout 1000 --fetch-retry-maxtimeout 3000 \
      && node locate.cjs ${name} ${version} ${build}"
    WORKING_DIRECTORY ${work} TIMEOUT 180 OUTPUT_VARIABLE url OUTPUT_STRIP_TRAILING_WHITESPACE)
  if(NOT url)
    return()
  endif()
  # With EXPECTED_HASH, a download that fails would stop CMake as a wrong file does.
  file(DOWNLOAD ${url} ${work}/${name}.conda TLS_VERIFY ON INACTIVITY_TIMEOUT 60 STATUS status)
  if(NOT status MATCHES "^0;")
    return()
  endif()
  file(SHA256 ${work}/${name}.conda found)
  if(NOT found STREQUAL sha256)
    message(FATAL_ERROR "${url} has the SHA-256 ${found}, and not ${sha256}")
  endif()
  file(ARCHIVE_EXTRACT INPUT ${work}/${name}.conda DESTINATION ${work})
  set(stem ${name}-${version}-${build}.tar.zst)
  file(ARCHIVE_EXTRACT INPUT ${work}/info-${stem} DESTINATION ${work}/${name} PATTERNS info/licenses)
  file(ARCHIVE_EXTRACT INPUT ${work}/pkg-${stem} DESTINATION ${work}/${name} PATTERNS ${ARGN})
  file(RENAME ${work}/${name} ${root})
  file(REMOVE_RECURSE ${work})
endfunction()
