# Finds Open MPI, and records which build of it that is in the generated header open_mpi_build.hpp.
pkg_check_modules(ompi REQUIRED IMPORTED_TARGET GLOBAL ompi-c)

set(fingerprint_offset 64)
set(fingerprint_length 960)
set(open_mpi_digest "")
foreach(name IN ITEMS mpi open-pal open-rte)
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
