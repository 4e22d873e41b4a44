# A step of the build: it makes the clip with which the player tries out a browser's decoder.
find_package(nlohmann_json REQUIRED)
add_executable(make_decoder_trial main.cpp)
target_link_libraries(make_decoder_trial PRIVATE holdfast_av1 nlohmann_json::nlohmann_json)
