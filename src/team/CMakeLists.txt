# The protocol is a library of its own, so that its simulation needs nothing else of Orrery.
add_subdirectory(protocol)
