# MPI: wrong send count hangs or spoils a collective

**How it showed.** One member gives a collective of Orrery's another count to send than the rest do, but the same count to receive. An MPI_Allgather then succeeds everywhere, with stale bytes in that member's block. An MPI_Alltoall fails at that member alone, and the others wait for ever. MPI_Iscatter hangs too.

**Found by.** The independent test of other runtimes' bug reports, by a model.

**Likely cause.** `collect` in src/mpi/coll/native_exchanges.cpp copies the member's own block into its place, and gives Orrery the whole place, however short the block was. In `alltoall` and `scatter` the library refuses the buffers before the member has entered, so no other hears of it (read from the messages).

**Fix.** None has been tried. The finder's idea: Compare the two lengths there, and let a member whose own arguments disagree break the context, as a disagreement between members does.

**Test.** The case of this name, which is marked as open.
