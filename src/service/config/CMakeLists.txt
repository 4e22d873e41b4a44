find_package(fmt REQUIRED)
find_package(tomlplusplus REQUIRED)
holdfast_library(holdfast_net holdfast_placement holdfast_settings PRIVATE holdfast_access holdfast_fleet holdfast_bulletin fmt::fmt tomlplusplus::tomlplusplus)
