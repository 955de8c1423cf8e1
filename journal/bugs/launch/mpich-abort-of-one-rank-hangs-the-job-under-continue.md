# Mpich abort of one rank hangs the job under continue

**How it showed.** Under `continue`, an MPICH rank's MPI_Abort(MPI_COMM_SELF) doesn't stop the job. The launcher says "carrying on", and the others wait with no end. With Open MPI the same program stops at once with the abort's code.

**Found by.** The independent test of the operator's tools, by a model.

**Likely cause.** The launcher sees only an exit with the code. A guess: MPICH sends no PMI abort for a communicator of one. Machine::on_rank_ending (src/launch/machine.cpp) then carries on.

**Fix.** None has been tried. The finder's idea: Stop the job when a rank that is connected through PMI exits by itself without `finalize`. Or narrow the sentence, and drop this case.

**Test.** The case of this name, which is marked as open.
