# MPI_Bsend outgrows its buffer

**How it showed.** With room for two messages of 1 MB, 300 buffered sends succeeded before any was received, and the rank took 317 MB. Such a program is wrong by MPI, and gets `MPI_ERR_BUFFER` on Open MPI's own transports. There, as under `mpirun`, the job then hung when it went on.

**Found by.** A review of the buffered sends, by a model.

**Cause.** A correct program may know that a message has been received before its sender has heard so. So a send that finds the buffer full takes the heap.

**Fix.** The heap's share is at most the size of the largest buffer so far, and 16 MB more. A send beyond that waits for room for 6 s, and then gets `MPI_ERR_BUFFER`.
By then every message that had been received has ended at its sender, if only for a loss, and what is left of a correct program's fits the share however the buffer is fragmented. A bound without the wait would refuse a correct program whose acknowledgements are held up by a short cut.
Asking the receivers would end the wait sooner, but takes a new notice, and an answer that needs no call of theirs.

**Cost.** A program that is that far ahead of its receivers is slowed to their pace. One that overruns its buffer waits 6 s for each error.

**Test.** The case of this name.
