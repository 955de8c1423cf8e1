# On Open MPI's own transports, a wrong count of 0 shifts the later collectives

**How it showed.** With `--mpi-transport open-mpi`, if one member wrongly gives a collective a count of 0, its next call completes the others' earlier one, with `MPI_SUCCESS` and the wrong values, as under `mpirun`.

**Found by.** The author of a related fix, a model.

**Cause.** Open MPI returns success for a count of 0 without a message.

**Fix.** A blocking call that is empty becomes a roll call, by dissemination, whose messages are the Supervisor's notices with the call's number. Some member with a real count gets one of the first round, and breaks the communicator. One that has already freed it says so.
The other calls [leave out no message](mpi-count-of-0-shifts-calls-whose-blocks-vary.md).

Two other ways were argued and dropped. Treating an empty call as refused costs n² notices for each legal one. The call's number in the tag turns the wrong answer into a hang, and a message that is left over matches again when the tags come round.

**Cost.** An empty blocking collective now takes as long as a barrier, and every member must make it, as over Orrery. Among four ranks of a very busy host that was 3.0 to 5.6 us in three runs, against 0.03.

**Test.** The case of this name.
