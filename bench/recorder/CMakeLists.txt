find_package(OpenSSL REQUIRED)
add_executable(replay_viewers replay_viewers.cpp)
target_link_libraries(replay_viewers PRIVATE holdfast_net OpenSSL::SSL)
