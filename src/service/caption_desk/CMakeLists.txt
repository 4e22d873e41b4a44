find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_library(UNISTRING_LIBRARY unistring REQUIRED)
holdfast_library(holdfast_access holdfast_captions holdfast_http holdfast_settings PRIVATE Boost::headers fmt::fmt
  ${UNISTRING_LIBRARY})
