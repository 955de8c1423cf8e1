# Atomic mode tore a very large read

**How it showed.** With no fault, one rank read 520 MB in one call, while another wrote the first and the last word in one call. The two words differed in 9 of 9 reads. With 500 MB they didn't.

**Found by.** A tester of MPI's files.

**Cause.** Open MPI divides an access into cycles of 512 MB, and each had a lock of its own.

**Fix.** In atomic mode a call has one cycle. Orrery divides it into portions under the one lock.

**Cost.** In atomic mode the list of a call's pieces is built at once, at 24 B a piece, and no longer for 512 MB at a time.

**Test.** `tests/cases/mpi-atomic-mode-tears-a-very-large-read`.
