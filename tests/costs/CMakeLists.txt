# The sanitizers make system calls of their own, and take the fault guard off its usual path.
if(ORRERY_SANITIZERS)
  return()
endif()

# costs(NAME LIBRARIES...): counts through one interface, within a machine and between two.
function(costs name)
  add_executable(costs_${name} ${name}.cpp budget.cpp call_counter.cpp)
  set_target_properties(costs_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_include_directories(costs_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(costs_${name} PRIVATE orrery_base ${ARGN})
  foreach(machines 1 2)
    math(EXPR ranks "2 / ${machines}")
    add_test(NAME costs.${name}.${machines}
             COMMAND orrery_command run --bind none --poll --machines ${machines} --ranks-per-machine ${ranks} --
                     $<TARGET_FILE:costs_${name}> ${machines})
    set_tests_properties(costs.${name}.${machines} PROPERTIES LABELS costs TIMEOUT 300 SKIP_RETURN_CODE 77)
  endforeach()
endfunction()

costs(native orrery)
costs(mpi PkgConfig::ompi)
target_compile_definitions(costs_mpi PRIVATE OMPI_SKIP_MPICXX)
add_dependencies(costs_mpi orrery-mpi)
