# MPI: lost rank stores after a receive has reported it

**How it showed.** A rank is stopped amid its puts into a neighbour's allocated window. The neighbour's MPI_Recv reports it as lost, and the neighbour writes its own part afresh. If the lost rank wakes just then, its puts go on, and overwrite that. After an agent's death the same happens with no waking.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Likely cause.** Only `Service::lose` (src/mpi/osc/service.cpp) shuts the gates, when the windows' own endpoint has had the event and their thread has run. The messages' endpoint (src/mpi/pml/peers.cpp, `Peers::take_losses`) tells the program without waiting for that.

**Fix.** None has been tried. The finder's idea: Have a loss that the messages see shut that rank's gates in every window before any call reports it.

**Test.** The case of this name, which is marked as open.
