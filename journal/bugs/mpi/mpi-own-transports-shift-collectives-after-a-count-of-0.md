# On Open MPI's own transports, a wrong count of 0 shifts the later collectives

**How it showed.** With `--mpi-transport open-mpi`, if one member wrongly gives a collective a count of 0, its next call completes the others' earlier one, with `MPI_SUCCESS` and the wrong values, as under `mpirun`.

**Found by.** The author of a related fix, a model.

**Cause.** Open MPI returns success for a count of 0 without a message.

**Fix.** None yet. [The fix over Orrery](mpi-count-of-0-at-one-member-shifts-later-collectives.md) needs a roll call that pairs with no other collective, or room for a stamp, and these transports have neither. Treating the call as refused was argued and dropped: each legal empty call would cost n² notices.

**Test.** The case of this name, which is expected to fail.
