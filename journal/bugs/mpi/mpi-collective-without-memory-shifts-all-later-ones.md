# A member without memory shifted all later collectives of MPI

**How it showed.** One member has no memory for the packed copy of a collective's buffer. Its call fails with MPI_ERR_NO_MEM, but nobody else hears of that, and the communicator stays whole. The others wait, and that member's next collective completes their earlier one. From then on every call succeeds with another call's values. The program's arguments are right.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Cause.** A schedule that failed left out its remaining steps, and told nobody. Only a loss broke a communicator. The same went for a bad buffer, an argument that the library refused, and an error inside one of Open MPI's algorithms.

**Why the checks missed it.** The tests failed collectives by losses, or by a mistake that all members made.

**Fix.** `Messenger::revoke_collectives` breaks the communicator at the member that has failed, and sends the others a notice. Every entry of the table of collectives, every schedule and every message of a collective reports its failure there.
Dropping one of Orrery's collectives would have been simpler, but reaches no member that waits in a collective made of messages.
The meeting in `MPI_Finalize` has a tag of its own, which only a loss fails. A blocking gather still [goes on past a part that is too long](mpi-gather-that-truncates-hangs-or-spoils-the-next.md).
At first `MPI_Ialltoall` still hung, because Open MPI enters that one in the table again afterwards.

**Cost.** A nonblocking or persistent collective takes the messenger's lock once more. A member that fails sends one notice to each other. Neither was timed. An earlier collective may fail too, at a member that is still in it. On Open MPI's own transports nothing has changed.

**Test.** The case of this name. `MpiCollectivesOverOrrery.AMemberThatFailsByItselfFailsThemAtAll` has 15 mistakes in all three forms, cold and warm.
