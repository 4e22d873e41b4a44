find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
holdfast_library(holdfast_access holdfast_captions holdfast_http holdfast_settings PRIVATE Boost::headers fmt::fmt)
