pkg_check_modules(hogweed REQUIRED IMPORTED_TARGET GLOBAL hogweed nettle)
holdfast_library(holdfast_wire PRIVATE PkgConfig::hogweed)
