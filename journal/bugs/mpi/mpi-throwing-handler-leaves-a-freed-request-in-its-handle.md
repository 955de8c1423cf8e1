# A handler that throws left a freed request in its handle

**How it showed.** A wait failed, and the error handler threw. The handle still had the freed request's address, which the next request got. So cancelling what was left of the failed receive cancelled one from a survivor.

**Found by.** The independent test of MPI, by a model.

**Cause.** Open MPI was given copies of the handles, which were written back only after the handler had returned.

**Fix.** The handles are made null first. One is written back only if Open MPI has not freed its request. An exception also releases the communicator, which is kept for the handler. After a `longjmp` that is never freed.

**Cost.** None.

**Test.** The case of this name.
