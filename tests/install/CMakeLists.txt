# A library built with a sanitizer can't be linked into a program built without.
if(ORRERY_SANITIZERS)
  return()
endif()

foreach(check IN ITEMS cmake fetch_content pkg_config exports mpi comma colon hosts bench deb)
  add_test(NAME install.${check} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/installed.sh
                                         ${PROJECT_SOURCE_DIR} ${PROJECT_BINARY_DIR} ${check})
  # Installing writes its manifest into the build tree.
  set_tests_properties(install.${check} PROPERTIES LABELS install TIMEOUT 300 RESOURCE_LOCK install)
endforeach()
set_tests_properties(install.hosts PROPERTIES SKIP_REGULAR_EXPRESSION "unshare failed")
