# The provider refused atomics that had the right

**How it showed.** `fi_atomic` on memory with only `FI_REMOTE_WRITE`, and `FI_ATOMIC_READ` on memory with only `FI_REMOTE_READ`, failed with `FI_EACCES`. Those are the rights that libfabric asks for.

**Found by.** A tester of the client libraries.

**Cause.** Each of Orrery's atomics both read and wrote, and so needed both rights.

**Fix.** Orrery has three more atomics. `load` stores nothing, and needs only the right to read. `accumulate` and `store` need only the right to write, and the target's agent
leaves the value that it found out of its answer. The provider uses them. Exposing the memory with both rights would have let a peer do what its owner has forbidden.

**Cost.** Three calls in the interface, and three modes of the access frame, which move those for contexts up.

**Test.** The case, `OneSided.ALoadNeedsOnlyTheRightToRead` and `OneSided.UpdatesThatNeedOnlyTheRightToWriteTellNothing`.
