find_package(Boost 1.81 REQUIRED CONFIG)
find_package(OpenSSL REQUIRED)
holdfast_library(holdfast_base holdfast_net)
target_link_libraries(holdfast_http PRIVATE Boost::headers OpenSSL::SSL Threads::Threads)
