find_package(fmt REQUIRED)
find_package(tomlplusplus REQUIRED)
holdfast_library(holdfast_net holdfast_settings PRIVATE holdfast_access holdfast_fleet holdfast_bulletin holdfast_placement fmt::fmt tomlplusplus::tomlplusplus)
