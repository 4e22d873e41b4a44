find_package(OpenSSL REQUIRED)
holdfast_library(holdfast_bulletin holdfast_copy holdfast_server PRIVATE OpenSSL::SSL)
target_compile_definitions(holdfast_control_link PRIVATE HOLDFAST_VERSION="${PROJECT_VERSION}")
