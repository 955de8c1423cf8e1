# MPI_Intercomm_create hung after a loss

**How it showed.** Over Orrery, the leader of one group was killed before `MPI_Intercomm_create`. The other leader got an error, and the rest of its group waited for ever.

**Found by.** The developer, while fixing [the collectives](mpi-collective-hangs-after-a-loss.md).

**Cause.** The leaders exchange messages on one communicator, and broadcast the results on their own. Open MPI's leader returns at its first error and skips the
broadcast. Its group has lost no member, so nothing fails there. Nor can a component break that group's communicator, since nothing tells it which one that is.

**Fix.** The call is now our own, and redirected like [`MPI_Comm_create_group`](mpi-create-group-hangs-after-a-loss.md). A leader always tells its group how the meeting went.
From then on each member knows all the others, and sees a loss for itself. Killing a random rank at a random time then showed one more hang, in one run of 80: a leader waited for
the other, which had had its error from an earlier call and never came. So the leaders' messages now count as a collective's on the communicator where they meet.

**Cost.** That of the redirection. And the call fails once that communicator has lost any rank, even between two groups of survivors, who must first make a new one with `MPI_Comm_create_group`.
If the lost rank is not in that communicator, a leader waits for a live one that never comes, as any receive from a live rank does.

**Test.** The case, `MpiSurvivors` with `leader0`, `leader1` and `absent_leader0`, and `MpiCorner` with `made_communicators`.
