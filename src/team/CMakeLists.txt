# The protocol is a library of its own, so that its simulation needs nothing else of Orrery.
add_subdirectory(protocol)

# The rest is part of the library that applications link.
file(GLOB sources CONFIGURE_DEPENDS *.cpp disk/*.cpp)
add_library(orrery_team OBJECT ${sources})
target_link_libraries(orrery_team PUBLIC orrery_team_protocol)
target_link_libraries(orrery PRIVATE orrery_team)
