# Fetches what the player's own decoders are made from, and its reader of recordings. Sets dav1d_wasm, opus_wasm and hls_js.
# src/apps/dav1d_wasm and src/apps/opus_wasm build them from Debian's sources.
set(dav1d_version 1.0.0)
set(dav1d_sha256 51737db7e4897e599684f873a4725176dd3c779e639411d7c4fce134bb5ebb82)
set(dav1d_root ${CMAKE_BINARY_DIR}/dav1d-${dav1d_version})
set(dav1d_source ${dav1d_root}/dav1d-${dav1d_version})
set(dav1d_wasm ${CMAKE_BINARY_DIR}/web/dav1d.wasm)

set(opus_version 1.5.2)
set(opus_sha256 65c1d2f78b9f2fb20082c38cbe47c951ad5839345876e46941612ee87f9a7ce1)
set(opus_root ${CMAKE_BINARY_DIR}/opus-${opus_version})
set(opus_source ${opus_root}/opus-${opus_version})
set(opus_wasm ${CMAKE_BINARY_DIR}/web/opus.wasm)

set(hls_version 1.7.5)
set(hls_sha256 abcddc768851c45d70afb3edade9b3e5a2307e2d8380232446b0d51073e1a14e)
set(hls_root ${CMAKE_BINARY_DIR}/hls.js-${hls_version})
set(hls_js ${hls_root}/package/dist/hls.light.min.mjs)

# Unpacks `archive` into its own folder, if the command that follows puts it there.
function(holdfast_fetch archive sha256)
  cmake_path(GET archive PARENT_PATH folder)
  file(MAKE_DIRECTORY ${folder})
  execute_process(COMMAND ${ARGN} WORKING_DIRECTORY ${folder} TIMEOUT 180 OUTPUT_QUIET)
  if(NOT EXISTS ${archive})
    return()
  endif()
  file(SHA256 ${archive} found)
  if(NOT found STREQUAL sha256)
    message(FATAL_ERROR "${archive} has the SHA-256 ${found}, and not ${sha256}")
  endif()
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${folder} TOUCH)
endfunction()

if(NOT EXISTS ${dav1d_source})
  holdfast_fetch(${dav1d_root}/dav1d_${dav1d_version}.orig.tar.xz ${dav1d_sha256}
    ${PROJECT_SOURCE_DIR}/tools/debian_source.sh bookworm dav1d)
endif()
if(NOT EXISTS ${opus_source})
  holdfast_fetch(${opus_root}/opus_${opus_version}.orig.tar.gz ${opus_sha256}
    ${PROJECT_SOURCE_DIR}/tools/debian_source.sh trixie opus)
endif()
if(NOT EXISTS ${hls_js})
  holdfast_fetch(${hls_root}/hls.js-${hls_version}.tgz ${hls_sha256}
    npm pack --silent --fetch-retry-mintimeout 1000 --fetch-retry-maxtimeout 3000 hls.js@${hls_version})
endif()

# What a relay serves as /licenses.txt.
set(player_licenses ${CMAKE_BINARY_DIR}/licenses.txt)
set(notices "")
function(holdfast_add_notice title file)
  file(READ ${file} text)
  set(notices "${notices}==== ${title} ====\n\n${text}\n" PARENT_SCOPE)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
endfunction()
holdfast_add_notice("Holdfast" ${PROJECT_SOURCE_DIR}/LICENSE)

# A host that cannot fetch a decoder must still be able to build. Its relays say that they lack the file.
set(absent_decoder ${CMAKE_BINARY_DIR}/absent-decoder)
file(CONFIGURE OUTPUT ${absent_decoder} CONTENT "")

if(EXISTS ${dav1d_source})
  holdfast_install_in_both(FILES ${dav1d_source}/COPYING DESTINATION share/doc/holdfast RENAME copyright.dav1d)
  holdfast_add_notice(dav1d ${dav1d_source}/COPYING)
else()
  list(APPEND holdfast_lacks "the source of dav1d could not be had from Debian")
  message(WARNING "The source of dav1d could not be had from Debian 12, so this build cannot be packaged. "
    "Browsers without AV1 in WebCodecs, as most Apple devices are, will not be able to watch.")
  set(dav1d_wasm ${absent_decoder})
endif()

if(EXISTS ${opus_source})
  holdfast_install_in_both(FILES ${opus_source}/COPYING DESTINATION share/doc/holdfast RENAME copyright.opus)
  holdfast_add_notice(opus ${opus_source}/COPYING)
else()
  list(APPEND holdfast_lacks "the source of the player's decoder of sound could not be had from Debian")
  message(WARNING "The source of libopus could not be had from Debian 13, so this build cannot be packaged. "
    "Browsers without Opus in WebCodecs, as Safari before 26 is, will have no sound.")
  set(opus_wasm ${absent_decoder})
endif()

if(EXISTS ${hls_js})
  holdfast_install_in_both(FILES ${hls_root}/package/LICENSE DESTINATION share/doc/holdfast RENAME copyright.hls.js)
  holdfast_add_notice(hls.js ${hls_root}/package/LICENSE)
else()
  list(APPEND holdfast_lacks "hls.js could not be had from npm")
  message(WARNING "hls.js could not be had from npm, so this build cannot be packaged, and plays no recordings.")
  set(hls_js ${absent_decoder})
endif()

# The patent grant for AV1 holds only where this text goes with libaom and dav1d.
set(aom_patent_license ${PROJECT_SOURCE_DIR}/third_party/aom-patent-license.txt)
holdfast_install_in_both(FILES ${aom_patent_license} DESTINATION share/doc/holdfast RENAME patents.libaom-and-dav1d)
holdfast_add_notice("AV1 patents, for dav1d" ${aom_patent_license})
file(CONFIGURE OUTPUT ${player_licenses} CONTENT "@notices@" @ONLY)
