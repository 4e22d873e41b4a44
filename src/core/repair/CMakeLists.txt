pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
holdfast_library(holdfast_wire PkgConfig::ISAL)
