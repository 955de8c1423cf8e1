# Somebody else's project, which knows Orrery as it is installed, or fetches CHECKOUT.
cmake_minimum_required(VERSION 3.25)
project(Outside LANGUAGES ${LANGUAGE})

if(CHECKOUT)
  include(FetchContent)
  FetchContent_Declare(Orrery SOURCE_DIR ${CHECKOUT})
  FetchContent_MakeAvailable(Orrery)
else()
  find_package(Orrery 0.1 REQUIRED)
endif()
add_executable(hello ${SOURCE})
target_link_libraries(hello PRIVATE Orrery::orrery)
