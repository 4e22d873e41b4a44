find_package(nlohmann_json REQUIRED)
find_program(OPENSSL_PROGRAM openssl REQUIRED)
holdfast_test(holdfast_console holdfast_encoder_server holdfast_known_kit holdfast_relay_server holdfast_trial
              nlohmann_json::nlohmann_json)
add_dependencies(server_test holdfast)
target_compile_definitions(server_test PRIVATE HOLDFAST_PROGRAM="$<TARGET_FILE:holdfast>"
                           UNDER_UNIT_PROGRAM="$<TARGET_FILE:under-unit>" OPENSSL_PROGRAM="${OPENSSL_PROGRAM}")
