include(GNUInstallDirs)

holdfast_install_in_both(TARGETS holdfast holdfast-relay)
install(TARGETS holdfast-encoder holdfast-lab)
# For one of two encoders: the same unit, with its number.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS packaging/holdfast-encoder.service)
file(READ packaging/holdfast-encoder.service unit)
string(REPLACE "holdfast.toml" "holdfast.toml --id %i" unit "${unit}")
string(REPLACE "Holdfast encoder" "Holdfast encoder %i" unit "${unit}")
file(WRITE ${PROJECT_BINARY_DIR}/holdfast-encoder@.service "${unit}")
install(FILES packaging/holdfast-encoder.service ${PROJECT_BINARY_DIR}/holdfast-encoder@.service
              packaging/holdfast-agent@.service packaging/holdfast-recorder@.service
        DESTINATION lib/systemd/system)
holdfast_install_in_both(FILES packaging/holdfast-relay@.service packaging/holdfast-control.service
                               packaging/holdfast-ingest@.service
                         DESTINATION lib/systemd/system)
holdfast_install_in_both(FILES packaging/00-holdfast.conf DESTINATION lib/sysctl.d)
holdfast_install_in_both(FILES packaging/holdfast.conf DESTINATION lib/modules-load.d)
holdfast_install_in_both(FILES packaging/alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/holdfast)
install(DIRECTORY scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/holdfast)
# Laid out as in the repository, so that the links between them work in both.
holdfast_install_in_both(DIRECTORY docs journal TYPE DOC)
holdfast_install_in_both(FILES README.md CHANGELOG.md TYPE DOC)
holdfast_install_in_both(FILES LICENSE TYPE DOC RENAME copyright)

# A build may do without these, and a package may not.
list(JOIN holdfast_lacks "; " CPACK_HOLDFAST_LACKS)
set(CPACK_PROJECT_CONFIG_FILE ${PROJECT_SOURCE_DIR}/cmake/package_guard.cmake)
set(CPACK_VERBATIM_VARIABLES ON)
set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Holdfast project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "relay fleet that streams one live desktop to thousands of browsers")
# Each package is whole, so a host needs one file, and each takes the other's place.
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FULL_PACKAGE_NAME holdfast)
set(CPACK_DEBIAN_FULL_DESCRIPTION "Holdfast's encoder and relays carry a lecture over lossy links with short freezes.")
set(CPACK_DEBIAN_FULL_PACKAGE_CONFLICTS holdfast-relay)
set(CPACK_DEBIAN_FULL_PACKAGE_REPLACES holdfast-relay)
set(CPACK_DEBIAN_RELAY_PACKAGE_NAME holdfast-relay)
set(CPACK_DEBIAN_RELAY_DESCRIPTION "A Holdfast relay and the operator's commands, with no codec and no FFmpeg.")
set(CPACK_DEBIAN_RELAY_PACKAGE_CONFLICTS holdfast)
set(CPACK_DEBIAN_RELAY_PACKAGE_REPLACES holdfast)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION video)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, ca-certificates, procps")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA preinst postinst prerm postrm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${PROJECT_SOURCE_DIR}/packaging/)
include(CPack)
