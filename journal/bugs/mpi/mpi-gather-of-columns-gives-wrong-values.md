# A gather of columns gave wrong values

**How it showed.** On four ranks or more, `MPI_Gather` of a resized vector gave wrong values with status 0, on both paths and under a plain `mpirun`. `MPI_Allgatherv` hung if its ranks differed in type.
`MPI_Allreduce` and `MPI_Ireduce` of a type that starts far from its buffer crashed. These were `gather_columns`, `allgatherv_unlike_types`, `allreduce_shifted` and `ireduce_shifted` among [Open MPI's own wrong answers](open-mpi-has-wrong-answers-of-its-own.md).

**Found by.** The audit of 99c9612.

**Cause.** Open MPI picks an algorithm by the sizes of the data and of the communicator, and some of them mishandle such types.

**Fix.** The launcher fixes the choice: [a linear gather](mpi-gathers-in-a-row-fill-the-roots-memory.md), a ring for `MPI_Allgatherv`, recursive doubling for `MPI_Allreduce`, and a binomial tree for `MPI_Ireduce`. The last two keep the order of an operator that doesn't commute.

**Cost.** A gather and an `MPI_Allgatherv` take as many steps as there are ranks. A large reduction moves all its data in each of its logarithmic rounds. Eight ranks on two crowded cores took 65 ms for an `MPI_Allreduce` of 8 MB, against 23 to 49.
Floating-point sums may be rounded in another order than under `mpirun`. `OMPI_MCA_coll_tuned_use_dynamic_rules=0` and `OMPI_MCA_coll_libnbc_ireduce_algorithm=0` give the choice back to Open MPI.

**Test.** The case of the same name, which also makes the other blocking collectives on 1 to 5 ranks.
