find_package(Boost 1.81 REQUIRED CONFIG)
holdfast_library(holdfast_base PRIVATE holdfast_srt Boost::headers)
