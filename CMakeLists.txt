cmake_minimum_required(VERSION 3.25)
project(Orrery VERSION 0.2.0 LANGUAGES C CXX)

include(CMakeDependentOption)
option(ORRERY_WITH_OPEN_MPI "Build the components for Open MPI" ${PROJECT_IS_TOP_LEVEL})
option(ORRERY_WITH_LIBFABRIC "Build the provider for libfabric" ${PROJECT_IS_TOP_LEVEL})
cmake_dependent_option(ORRERY_BUILD_TESTS "Build the tests" ON
                       "PROJECT_IS_TOP_LEVEL;ORRERY_WITH_OPEN_MPI;ORRERY_WITH_LIBFABRIC" OFF)
# Sanitizers find misuse of memory, and races. They are off since they slow every call, by how much
# was not measured. The presets `address` and `thread` turn them on, for testing a change.
# journal/what-fuzzing-found.md says what they can't see.
set(ORRERY_SANITIZERS "" CACHE STRING "Comma-separated -fsanitize= list, empty for none")

# The parts find each other by bin/ and lib/ under one prefix, wherever that has been moved to.
set(CMAKE_INSTALL_LIBDIR lib)
include(GNUInstallDirs)
include(cmake/Toolchain.cmake)
include(cmake/Layers.cmake)

find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(tl-expected REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)

# From the bottom layer up. A layer may include only what is listed before it.
add_subdirectory(src/base)
add_subdirectory(src/wire)
add_subdirectory(src/core)
add_subdirectory(src/os)
add_subdirectory(src/ipc)
add_subdirectory(src/net)
add_subdirectory(src/agent)
add_subdirectory(src/bootstrap)
add_subdirectory(src/rank)
add_subdirectory(src/team)
if(ORRERY_WITH_LIBFABRIC)
  add_subdirectory(src/provider)
endif()
include(cmake/OpenMpiBuild.cmake)
if(ORRERY_WITH_OPEN_MPI)
  add_subdirectory(src/mpi)
endif()
add_subdirectory(src/launch)
add_subdirectory(src/cli)

# A project that includes this one gets the library, the agent and the command, and nothing else.
if(NOT PROJECT_IS_TOP_LEVEL)
  return()
endif()

add_subdirectory(bench)
include(cmake/Install.cmake)

enable_testing()
add_subdirectory(examples)
if(ORRERY_BUILD_TESTS)
  add_subdirectory(tests)
endif()
