# A nonblocking collective waited behind a refused one

**How it showed.** Open MPI refuses the same nonblocking collective at every member. The next nonblocking collective then blocks until all the others have made the refused call. If one of them first waits for a message that this rank sends afterwards, the job hangs. It ran on 1eade504.

**Found by.** The independent test of the fixes to MPI, by a model.

**Cause.** After a refusal, [the fix for a wrong count](mpi-wrong-send-count-hangs-or-spoils-a-collective.md) had every next collective wait for the others' word.

**Why the checks missed it.** In the new test, no member waited for a message in between.

**Fix.** A nonblocking call gives out its request, and its steps are held back, in order, until that word has come. Putting the count of skips into the tags was argued and dropped, as Orrery's own collectives have no tag.

**Cost.** A request that is held back begins only in a later call of MPI.

**Test.** The case of this name.
