# There are two packages. The component `full` is `holdfast`, and `relay` is `holdfast-relay`.
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME full)

function(holdfast_install_in_both)
  install(${ARGN} COMPONENT full)
  install(${ARGN} COMPONENT relay)
endfunction()
