# A reordered intercommunicator delivered to the wrong rank

**How it showed.** MPI_Comm_create on an intercommunicator is given a group whose ranks are in another order than in the parent. That side numbers itself by the new order, and the other side numbers it by the old one. So messages and the blocks of collectives reach the wrong ranks, with no error. Receives that name their source, and reductions, hang.

**Found by.** The independent test of MPI, by a model.

**Cause.** Open MPI's `MPI_Comm_create` lists the remote members in the parent's order, whatever group they have passed.

**Why the checks missed it.** They made intercommunicators by other calls, or kept the order.

**Fix.** On an intercommunicator the call is a split, with the rank in the group as its key.

**Cost.** One more allgather in that call. It was not timed.

**Test.** The case of this name, and `MpiCommunicators.HaveTheirOwnGroupsAndAttributes` on both transports.
