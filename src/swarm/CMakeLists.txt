find_package(Boost 1.81 REQUIRED CONFIG)
find_package(OpenSSL REQUIRED)
find_package(nlohmann_json REQUIRED)
holdfast_library(holdfast_net holdfast_spectator)
target_link_libraries(holdfast_swarm PRIVATE
  holdfast_quic Boost::headers OpenSSL::SSL nlohmann_json::nlohmann_json)
