# A relay loads no more shared libraries than it must.
set(Boost_USE_STATIC_LIBS ON)
find_package(Boost 1.81 REQUIRED CONFIG COMPONENTS url)
find_package(OpenSSL REQUIRED)
find_package(ZLIB REQUIRED)
holdfast_library(holdfast_base holdfast_net)
target_link_libraries(holdfast_http PRIVATE Boost::headers Boost::url OpenSSL::SSL Threads::Threads ZLIB::ZLIB)
