# MPI: computing ranks hold back the news of a cut

**How it showed.** In a world of over 128 ranks, a rank that has lost anybody since its last MPI call passes on no news of a cut. Here one rank at each end of a cut fails in a short MPI_Bcast, and tells its few neighbours, which compute. The member on a third machine waits in that call for as long as they do. A barrier fails in time.

**Found by.** The independent test of stress and long jobs, by a model.

**Likely cause.** src/mpi/pml/relay.cpp, `Relay::receive_notices`, claims from any source. `Matcher::is_refused` fails that while a loss is unacknowledged, even if a notice is there, and only MPI's calls acknowledge. So the death of any one rank silences the relays of all that compute, too.

**Fix.** None has been tried. The finder's idea: Claim from each possible neighbour by name, or in a context in which only this rank is enrolled. The probe in `Relay::look` has the same flaw. The timer should also take the events: with WAITERS=0, where no rank at either end makes a call, nobody tells the third machine in a world of any size.

**Test.** The case of this name, which is marked as open.
