# MPI_Bsend outgrows its buffer

**How it shows.** With room for two messages of 1 MB, 300 buffered sends succeeded before any was received, and the rank took 317 MB. Such a program is wrong by MPI, and gets `MPI_ERR_BUFFER` on Open MPI's own transports. There, as under `mpirun`, the job then hung when it went on.

**Found by.** A review of the buffered sends, by a model.

**Cause.** A correct program may know that a message has been received before its sender has heard so. So a send that finds the buffer full takes the heap.

**Why it is open.** No fix was built. A fixed bound would refuse a correct program whose acknowledgements are held up by a short cut. The send would have to ask the receivers first.

**Test.** The case of this name, which is expected to fail.
