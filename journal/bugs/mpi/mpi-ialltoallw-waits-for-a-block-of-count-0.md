# MPI_Ialltoallw waited for a block whose count was wrongly 0

**How it showed.** Among 66 members over Orrery, one gave `MPI_Ialltoallw` a count of 0 for a block that its receiver expected. That one still waited after 90 s. A nonblocking all-to-all in place left such a block out at any size.

**Found by.** The author of [a related fix](mpi-count-of-0-shifts-calls-whose-blocks-vary.md), a model.

**Cause.** Above 64 members an empty block is no message, as that would link every two machines. The form in place never sent one.

**Fix.** Up to 64 members, the form in place sends empty messages too. Above that, both ends of each block that isn't empty add a hash of the pair to a tally, by exclusive or. An allreduce of 8 B runs beside the messages, and the call fails with `MPI_ERR_ARG` unless the tallies cancel out.
Orrery's own all-to-all would have noticed too, but it sends to every member.

**Cost.** Above 64 members, such a call ends nowhere before all have entered it. A persistent one takes one of its communicator's 64 contexts, and sends to every member if none is left. The time was not measured.

**Test.** The case of this name.
