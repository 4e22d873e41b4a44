find_package(fmt REQUIRED)
holdfast_library(holdfast_fleet PRIVATE holdfast_relay fmt::fmt)
