# find_package(Orrery) gives the target Orrery::orrery, for C++ and for C.
include(CMakeFindDependencyMacro)
find_dependency(tl-expected)
include(${CMAKE_CURRENT_LIST_DIR}/OrreryTargets.cmake)
# CMake gives the linker its search path through -Wl, which would split this one.
if(CMAKE_CURRENT_LIST_DIR MATCHES ",")
  foreach(orrery_flag IN ITEMS EXECUTABLE_RUNTIME_C EXECUTABLE_RUNTIME_CXX SHARED_LIBRARY_RUNTIME_C
                               SHARED_LIBRARY_RUNTIME_CXX)
    set(CMAKE_${orrery_flag}_FLAG "-Xlinker -rpath=")
  endforeach()
endif()
