pkg_check_modules(seccomp REQUIRED IMPORTED_TARGET libseccomp)
add_executable(under-unit main.cpp)
target_link_libraries(under-unit PRIVATE PkgConfig::seccomp)
add_dependencies(holdfast under-unit)
