add_executable(door_bench door_bench.cpp)
target_link_libraries(door_bench PRIVATE holdfast_door)
