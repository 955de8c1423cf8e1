# The provider refuses atomics that have the right

**How it showed.** `fi_atomic` on memory with only `FI_REMOTE_WRITE`, and `FI_ATOMIC_READ` on memory with only `FI_REMOTE_READ`, fail with `FI_EACCES`. Those are the rights that libfabric asks for.

**Found by.** A tester of the client libraries.

**Cause.** Each of Orrery's atomics both reads and writes, and so needs both rights.

**Fix.** None yet. Exposing the memory with both rights would let a peer do what its owner has forbidden. A real fix needs a load, and updates that return nothing, in Orrery's own interface.

**Cost.** None.

**Test.** `tests/cases/provider-refuses-atomics-that-have-the-right`, which is expected to fail.
