# A lost rank stored into a window after a receive had reported it

**How it showed.** A rank is stopped amid its puts into a neighbour's allocated window. The neighbour's MPI_Recv reports it as lost, and the neighbour writes its own part afresh. If the lost rank wakes just then, its puts go on, and overwrite that. After an agent's death the same happens with no waking.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Cause.** Only the windows' own endpoint shut the gates, and its verdict could come later than that of the messages.

**Why the checks missed it.** The test of late stores learned of the loss from a call on the window.

**Fix.** The messages [hand each loss to the windows](mpi-rank-is-lost-to-messages-but-not-to-windows.md), and go on only when that rank can store no more.

**Cost.** The error waits for the windows' verdict, for at most 250 ms.

**Test.** The case of this name, and `MpiWindowsOverOrrery.ShareTheirLossesWithTheMessages`.
