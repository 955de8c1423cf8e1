# MPI_File_write_all of longs counted double in external32

**How it showed.** The status of a write of 5 longs counted 10. Under a plain `mpirun` it counts 5.

**Found by.** The independent test of MPI, by a model.

**Cause.** Open MPI's call ends by setting the count to the bytes in memory. Orrery took those for bytes in the file, as all other calls give them, and scaled them up.

**Fix.** The call is replaced, as `MPI_File_read_all` was, and counts bytes in the file.

**Cost.** None.

**Test.** The case of this name. [That of short reads](mpi-short-read-in-external32-fills-the-buffer-with-garbage.md) checks the counts of three other forms.
