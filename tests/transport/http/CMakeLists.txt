find_package(Boost 1.81 REQUIRED CONFIG)
find_package(OpenSSL REQUIRED)
holdfast_test(holdfast_known_kit holdfast_http holdfast_net Boost::headers OpenSSL::SSL)
