find_package(fmt REQUIRED)
holdfast_library(holdfast_av1 holdfast_wire PRIVATE fmt::fmt)
