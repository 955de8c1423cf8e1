# What is installed, and the Debian package of it. No installed file names the prefix, so any
# prefix will do, and it can be moved afterwards.

include(CMakePackageConfigHelpers)

set_target_properties(orrery-bench PROPERTIES INSTALL_RPATH "$ORIGIN/../lib")
install(TARGETS orrery_command orrery-agent orrery-bench)
install(TARGETS orrery EXPORT OrreryTargets)
install(DIRECTORY include/ TYPE INCLUDE)

set(documents ${CMAKE_INSTALL_DATAROOTDIR}/doc/orrery)
install(FILES README.md CHANGELOG.md CONTRIBUTING.md LICENSE DESTINATION ${documents})
install(DIRECTORY docs examples DESTINATION ${documents} PATTERN CMakeLists.txt EXCLUDE)
# The manual's links to the known bugs lead here.
install(FILES tests/cases/open-bugs.md DESTINATION ${documents}/tests/cases)

# find_package(Orrery). Versions are compatible as long as the library's soname stays.
install(EXPORT OrreryTargets NAMESPACE Orrery:: DESTINATION lib/cmake/Orrery)
write_basic_package_version_file(OrreryConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/OrreryConfig.cmake ${PROJECT_BINARY_DIR}/OrreryConfigVersion.cmake
        DESTINATION lib/cmake/Orrery)

configure_file(cmake/orrery.pc.in orrery.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/orrery.pc DESTINATION lib/pkgconfig)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME orrery)
set(CPACK_PACKAGE_CONTACT "The Orrery maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "message passing that makes progress while you compute")
set(CPACK_STRIP_FILES ON)
set(CPACK_PRE_BUILD_SCRIPTS ${CMAKE_CURRENT_LIST_DIR}/OpenFolders.cmake)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "The launcher, the agent, the C and C++ library with its headers, components\nfor Open MPI, and a libfabric provider.")
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
file(WRITE ${PROJECT_BINARY_DIR}/debian/triggers "activate-noawait ldconfig\n")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_BINARY_DIR}/debian/triggers)
# No binary shows these two: the C++ header includes one, and the other is loaded at run time.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libexpected-dev, libpmix2")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "openmpi-bin, librdmacm1, ibverbs-providers")
include(CPack)
