# Sets dav1d_wasm and opus_wasm: the player's own decoders, as the npm package ogv builds them.
# web/src/worker/ogv.ts knows the short names of this build's imports and exports.
set(ogv_version 1.9.0)
set(ogv_sha256 f2cc2d3830a74743944af2cbf0aba6a7c2316fb1824a0306c66c656afde00c97)
set(ogv_root ${CMAKE_BINARY_DIR}/ogv-${ogv_version})
set(ogv_files ${ogv_root}/package/dist)
set(dav1d_wasm ${ogv_files}/ogv-decoder-video-av1-simd-wasm.wasm)
set(opus_wasm ${ogv_files}/ogv-decoder-audio-opus-wasm.wasm)

function(holdfast_fetch_ogv)
  set(archive ${ogv_root}/ogv-${ogv_version}.tgz)
  file(MAKE_DIRECTORY ${ogv_root})
  execute_process(
    COMMAND npm pack --silent --fetch-retry-mintimeout 1000 --fetch-retry-maxtimeout 3000 ogv@${ogv_version}
    WORKING_DIRECTORY ${ogv_root} TIMEOUT 180 OUTPUT_QUIET)
  if(NOT EXISTS ${archive})
    return()
  endif()
  file(SHA256 ${archive} found)
  if(NOT found STREQUAL ogv_sha256)
    message(FATAL_ERROR "${archive} has the SHA-256 ${found}, and not ${ogv_sha256}")
  endif()
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${ogv_root} TOUCH)
endfunction()

if(NOT EXISTS ${dav1d_wasm})
  holdfast_fetch_ogv()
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

if(EXISTS ${dav1d_wasm})
  holdfast_install_in_both(FILES ${ogv_files}/COPYING DESTINATION share/doc/holdfast RENAME copyright.ogv)
  holdfast_add_notice("ogv.js" ${ogv_files}/COPYING)
  foreach(library ogg opus dav1d)
    holdfast_install_in_both(FILES ${ogv_files}/COPYING-${library}.txt DESTINATION share/doc/holdfast RENAME copyright.${library})
    holdfast_add_notice(${library} ${ogv_files}/COPYING-${library}.txt)
  endforeach()
else()
  # A host that reaches only Debian's packages must still be able to build.
  list(APPEND holdfast_lacks "the player's decoders could not be had from npm")
  message(WARNING "ogv ${ogv_version} could not be had from npm, so this build's player has no decoders of its own, "
    "and it cannot be packaged. "
    "Browsers without AV1 in WebCodecs, as most Apple devices are, will not be able to watch.")
  set(dav1d_wasm ${ogv_root}/absent)
  set(opus_wasm ${ogv_root}/absent)
  file(CONFIGURE OUTPUT ${ogv_root}/absent CONTENT "")
endif()

# The patent grant for AV1 holds only where this text goes with libaom and dav1d.
set(aom_patent_license ${PROJECT_SOURCE_DIR}/third_party/aom-patent-license.txt)
holdfast_install_in_both(FILES ${aom_patent_license} DESTINATION share/doc/holdfast RENAME patents.libaom-and-dav1d)
holdfast_add_notice("AV1 patents, for dav1d" ${aom_patent_license})
file(CONFIGURE OUTPUT ${player_licenses} CONTENT "@notices@" @ONLY)
