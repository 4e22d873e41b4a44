# CPack runs this before it packs anything.
if(CPACK_HOLDFAST_LACKS)
  message(FATAL_ERROR "This build cannot be packaged: ${CPACK_HOLDFAST_LACKS}. Run CMake again once it can be fetched.")
endif()
