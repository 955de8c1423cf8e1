# MPI: external32 misplaces longs in a file

**How it showed.** Through a view of MPI_LONG in external32, each number takes 4 B of the file, but offsets count 8 B for each. Ranks that write their parts of one array leave holes between them, and reading it back gives zeros and misplaced numbers, with no error. MPI_Get_count gives half of what was written. Open MPI 4.1.4 does the same under a plain mpirun.

**Found by.** The independent test of other runtimes' bug reports, by a model.

**Likely cause.** Open MPI's mca_common_ompio_set_view takes f_etype_size, f_view_size and f_view_extent from the types as they are in memory. `length_of` in src/mpi/sharedfp/component.cpp does the same for the shared pointer. MPI_File_get_type_extent and MPI_Pack_external_size say 8 too.

**Fix.** None has been tried. The finder's idea: Wrap set_view, and either refuse external32 for a view with a type whose size differs there, or give Open MPI types of the file's sizes.

**Test.** The case of this name, which is marked as open.
