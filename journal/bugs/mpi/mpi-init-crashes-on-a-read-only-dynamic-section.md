# MPI_Init crashed on a read-only dynamic section

**How it showed.** A program that lld had linked with `-z rodynamic` died of SIGSEGV in `MPI_Init`, on both transports.

**Found by.** The independent test of the fixes to MPI's waits and collectives, by a model.

**Cause.** The wrapping of symbols reads the tables of every loaded object. `Linkage` took their addresses for relocated, but glibc leaves offsets in a read-only dynamic section.

**Fix.** `Linkage` adds the object's base to an address that lies below it.

**Cost.** None.

**Test.** The case of this name. It marks the section as read-only itself, and so needs no lld.
