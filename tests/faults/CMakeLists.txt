# Built on the public interface alone: nothing here may include or link a layer of src/.
# The runs are timed, so all of this is part of the plain build only.
if(ORRERY_SANITIZERS)
  return()
endif()

find_package(CLI11 REQUIRED)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

foreach(part client checker probe)
  file(GLOB sources CONFIGURE_DEPENDS ${part}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cpp$")
  add_library(faults_${part} STATIC ${sources})
  target_include_directories(faults_${part} PUBLIC ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(faults_${part} PUBLIC orrery fmt::fmt-header-only Threads::Threads)
  add_executable(faults-${part} ${part}/main.cpp)
  target_link_libraries(faults-${part} PRIVATE faults_${part} CLI11::CLI11)
endforeach()

add_executable(faults-stop-before-copy injector/stop_before_copy.cpp)
add_library(faults-wrong-clock MODULE injector/wrong_clock.cpp)

orrery_tests(faults faults_checker faults_client faults_probe)
add_test(NAME TeamChecker.FindsPlantedViolations
         COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/injector/team_checker_test.py)
set_tests_properties(TeamChecker.FindsPlantedViolations PROPERTIES LABELS faults)
add_test(NAME Injector.SaysWhenItWasStarved
         COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/injector/faults_test.py)
set_tests_properties(Injector.SaysWhenItWasStarved PROPERTIES LABELS faults)
