# MPI: byte offset is wrong in a large view

**How it showed.** In a view whose filetype has 4 GB of data, MPI_File_get_byte_offset succeeds with a wrong place: 4 GB too low, or garbage for smaller offsets. Open MPI 4.1.4 does the same under a plain mpirun.

**Found by.** The independent test of other runtimes' bug reports, by a model.

**Likely cause.** Open MPI's mca_io_ompio_file_get_byte_offset keeps places and pieces' lengths in ints, and repair_calls (src/mpi/io/repairs.cpp) leaves it.

**Fix.** None has been tried. The finder's idea: Replace that call, beside find_end_of_view. locate_pointer (io/displacement.cpp) uses it too, so by the code MPI_DISPLACEMENT_CURRENT would start the next view over what has been written.

**Test.** The case of this name, which is marked as open.
