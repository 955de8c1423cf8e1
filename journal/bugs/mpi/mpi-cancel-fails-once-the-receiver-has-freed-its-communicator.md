# A cancel failed once the receiver had freed its communicator

**How it showed.** With no fault, a rank cancelled a large send that nobody would receive. The receiver had freed the communicator. The wait hung, or, once the receiver was in `MPI_Finalize`, said that the send was not cancelled, which means delivered.

**Found by.** A tester of the MPI components.

**Cause.** The receiver refused a recall for a communicator that was gone, and left the message there. And dropping a standard send's message let that send succeed, so that the sender couldn't tell it from a delivery.

**Fix.** A recall carries the message's context and whole tag, so the receiver finds it without the communicator. A dropped message of more than 8 KB is rejected, as a synchronous one was already. Its send still succeeds, but a cancel before its wait takes it back.

**Cost.** A recall has 8 bytes more. Each dropped message of more than 8 KB costs a notice and its confirmation, and its sender must make an MPI call before the receiver lets go of it.

**Test.** `tests/cases/mpi-cancel-fails-once-the-receiver-has-freed-its-communicator`, and `MpiCorner` with `cancelled_unwanted_sends`.
