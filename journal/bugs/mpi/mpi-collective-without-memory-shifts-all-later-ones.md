# MPI: collective without memory shifts all later ones

**How it showed.** One member has no memory for the packed copy of a collective's buffer. Its call fails with MPI_ERR_NO_MEM, but nobody else hears of that, and the communicator stays whole. The others wait, and that member's next collective completes their earlier one. From then on every call succeeds with another call's values. The program's arguments are right.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Likely cause.** src/mpi/coll/schedule.cpp: `Schedule::scratch` only notes the error, and `add` and `advance` then skip the step that runs the collective.

**Fix.** None has been tried. The finder's idea: Let a schedule that fails before or between its steps break the communicator's collectives at every member. The same holds for `move_to_own_group`, for a failed `copy` (mpi-collective-ignores-a-members-own-lengths), and for the collectives that are made of messages.

**Test.** The case of this name, which is marked as open.
