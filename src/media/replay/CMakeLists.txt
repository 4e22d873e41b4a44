find_package(fmt REQUIRED)
holdfast_library(holdfast_archive holdfast_input PRIVATE fmt::fmt)
