# Fetches a pinned build of MediaMTX from conda-forge, which takes WHIP for `holdfast ingest`.
set(mediamtx_version 1.17.1)
set(mediamtx_root ${CMAKE_BINARY_DIR}/mediamtx)

include(${CMAKE_CURRENT_LIST_DIR}/conda.cmake)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64 AND NOT EXISTS ${mediamtx_root}/bin/mediamtx)
  holdfast_fetch_from_conda(mediamtx ${mediamtx_version} hfc2019e_0
    141e088ab57580686380484ba49c1c7a04464f9fa2137fa47894077a1130f373 ${mediamtx_root} bin/mediamtx)
endif()

if(EXISTS ${mediamtx_root}/bin/mediamtx)
  file(CREATE_LINK mediamtx/bin/mediamtx ${CMAKE_BINARY_DIR}/holdfast-mediamtx SYMBOLIC)
  install(PROGRAMS ${mediamtx_root}/bin/mediamtx TYPE BIN RENAME holdfast-mediamtx)
  install(DIRECTORY ${mediamtx_root}/info/licenses/ DESTINATION share/holdfast/copyright.mediamtx)
else()
  set(lack "MediaMTX ${mediamtx_version} could not be had from conda-forge")
  list(APPEND holdfast_lacks ${lack})
  message(WARNING "${lack}, so this build takes no presenters by WHIP, and cannot be packaged.")
endif()
