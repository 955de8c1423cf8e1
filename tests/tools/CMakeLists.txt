add_test(NAME check_layers COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/check_layers_test.py)
set_tests_properties(check_layers PROPERTIES LABELS tools)

add_test(NAME install_packages COMMAND /usr/bin/python3
                                       ${CMAKE_CURRENT_SOURCE_DIR}/install_packages_test.py)
set_tests_properties(install_packages PROPERTIES LABELS tools)

add_test(NAME run_all COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/run_all_test.py)
set_tests_properties(run_all PROPERTIES LABELS tools)
