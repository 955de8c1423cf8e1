# Finds Open MPI, and records which build of it that is in the generated header open_mpi_build.hpp.
# Without Open MPI the fingerprints are empty, and there are no components to fit.
set(fingerprint_length 0)
set(open_mpi_libraries "")
if(ORRERY_WITH_OPEN_MPI)
  pkg_check_modules(ompi REQUIRED IMPORTED_TARGET GLOBAL ompi-c)
  set(open_mpi_libraries mpi open-pal open-rte)
  set(fingerprint_length 960)
endif()

set(fingerprint_offset 64)
set(open_mpi_digest "")
foreach(name IN LISTS open_mpi_libraries)
  unset(library)
  find_library(library ${name} HINTS ${ompi_LIBRARY_DIRS} NO_CACHE REQUIRED)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${library})
  file(READ ${library} bytes OFFSET ${fingerprint_offset} LIMIT ${fingerprint_length} HEX)
  string(MD5 open_mpi_digest "${open_mpi_digest}${bytes}")
  string(REGEX REPLACE "(..)" "\\\\x\\1" fingerprint_${name} ${bytes})
endforeach()

configure_file(cmake/open_mpi_build.hpp.in generated/open_mpi_build.hpp @ONLY)
add_library(open_mpi_build INTERFACE)
target_include_directories(open_mpi_build INTERFACE ${PROJECT_BINARY_DIR}/generated)
