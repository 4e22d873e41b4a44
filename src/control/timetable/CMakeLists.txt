find_package(fmt REQUIRED)
holdfast_library(holdfast_plan PRIVATE fmt::fmt unistring)
