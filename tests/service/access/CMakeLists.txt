find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
holdfast_test(holdfast_known_kit holdfast_access holdfast_wire nlohmann_json::nlohmann_json OpenSSL::Crypto)
