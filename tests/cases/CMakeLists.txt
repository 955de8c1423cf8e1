# The programs of the cases, as the target `cases`, or `case.AREA.NAME` for one of them. Each line
# of a run.sh that names a program and only literal flags is built here, and lib.sh copies the result.

# A library built with a sanitizer can't be linked into a program built without.
if(ORRERY_SANITIZERS)
  return()
endif()

add_custom_target(cases)
file(GLOB scripts CONFIGURE_DEPENDS */*/run.sh)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${scripts})

foreach(script IN LISTS scripts)
  cmake_path(GET script PARENT_PATH folder)
  cmake_path(RELATIVE_PATH folder OUTPUT_VARIABLE case)
  file(STRINGS ${script} lines REGEX "^(native|mpi_program|simulation) [^$;&|\"]*$")
  list(REMOVE_DUPLICATES lines)
  set(programs "")
  foreach(line IN LISTS lines)
    separate_arguments(flags UNIX_COMMAND "${line}")
    list(POP_FRONT flags kind source)
    string(MAKE_C_IDENTIFIER "${line}" name)
    set(program ${CMAKE_CURRENT_BINARY_DIR}/${case}/${name})
    # A simulation holds a copy of the core. The others only load the library.
    set(libraries "")
    if(kind STREQUAL "simulation")
      set(libraries orrery_sim orrery_core orrery_bypass orrery_match orrery_wire orrery_base)
    endif()
    add_custom_command(
      OUTPUT ${program}
      COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/compile ${kind} ${PROJECT_SOURCE_DIR} ${PROJECT_BINARY_DIR}
              ${folder}/${source} ${program} ${flags} -MMD -MF ${program}.d
      DEPENDS compile ${folder}/${source} ${libraries}
      DEPFILE ${program}.d
      COMMENT "Building ${source} of ${case}"
      VERBATIM)
    list(APPEND programs ${program})
  endforeach()
  string(REPLACE / . target "case/${case}")
  add_custom_target(${target} DEPENDS ${programs})
  add_dependencies(${target} orrery)
  add_dependencies(cases ${target})
endforeach()
