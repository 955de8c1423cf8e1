# Threads on one bridge delivered to another communicator

**How it showed.** On Open MPI's own transports, threads call MPI_Intercomm_create with tags of their own on one bridge, which is what the tag is for. A message on a new intercommunicator then arrives on the local communicator instead, where a receive can take it. Over Orrery the program runs.

**Found by.** The independent test of the fixes to MPI, by a model.

**Cause.** In the last step of Open MPI's `MPI_Intercomm_create`, the leaders meet with one fixed tag. So a thread could go on at another's word, and send before the other group had the communicator.

**Why the checks missed it.** The new test of such threads made only five each.

**Fix.** The groups meet once more, with the program's tag.

**Cost.** On Open MPI's own transports, that call has one more allreduce and broadcast. It was not timed.

**Test.** The case of this name.
