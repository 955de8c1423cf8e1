# MPI_Comm_idup mixes with other collectives

**How it showed.** The documents knew one symptom, seen by hand: `MPI_Intercomm_create` hung beside a pending `MPI_Comm_idup`. Reading Open MPI for its cause suggested a wrong answer, and a test confirmed that on both paths.
An `MPI_Iallreduce` on the parent succeeded with a wrong sum. `MPI_Comm_dup`, `MPI_Comm_split` and a second `MPI_Comm_idup` hung.

**Cause.** Open MPI gives each nonblocking collective the next tag of its communicator. `MPI_Comm_idup` starts at least three of its own from the progress loop, so each rank numbers them differently among the program's.
All makings in a process also take turns by their parents' numbers, so one that waits for another rank holds up others.

**Fix.** `src/mpi/hook/duplication.cpp` replaces the call. It reserves its tags before it returns, and agrees on a number in rounds of one schedule of [Orrery's collectives](../../mpi-collectives.md).
It takes no turn. Makings that run at once can reserve each other's numbers, so from the second retry on each jumps ahead by an amount that all its members draw alike.

These were thought through, and not built.
- Making the call block would end the mixing, but hangs a correct program whose ranks do other things first.
- Open MPI's agreement for `MPI_Comm_create_group` takes a tag, but serves no intercommunicator and still takes turns.

**Cost.** Not measured. Without a conflict there are two rounds, or three for an intercommunicator, where Open MPI has three allreduces for each communicator.

**Test.** The case of this name.
