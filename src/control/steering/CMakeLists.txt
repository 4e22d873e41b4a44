find_package(fmt REQUIRED)
holdfast_library(holdfast_bulletin holdfast_placement holdfast_pool PRIVATE fmt::fmt)
