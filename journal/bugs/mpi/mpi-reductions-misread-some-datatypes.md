# MPI's reductions misread some datatypes

**How it showed.** `unsigned_max`, `real16_sum` and `complex32_sum` of `peers.c` were wrong on both paths, as under `mpirun`. A sweep of 380 pairs of a predefined operator and datatype,
through 13 kinds of call, then found 12 wrong pairs. Four of those were unknown: `MPI_MAX` and `MPI_MIN` of `MPI_OFFSET`, which had been mended only for windows, and of the type that `MPI_Type_create_f90_integer(2)` gives.

**Cause.** Open MPI picks a function by a datatype's number, and some types have the number or the function of another of the same size.

| Datatype | Taken for | Wrong operators |
|---|---|---|
| `MPI_UNSIGNED_LONG` | signed | max, min |
| `MPI_OFFSET` | unsigned | max, min |
| A one-byte Fortran integer by its range | `MPI_BYTE`, so unsigned | max, min |
| `MPI_REAL16` | x87 `long double` | max, min, sum, product |
| `MPI_COMPLEX32` | `long double _Complex` | sum, product |

**Fix.** An `op` component, `src/mpi/op`, takes the entries that those types share with sound ones. Each looks at the datatype that it is given, and calls Orrery's kernel or Open MPI's function.
Every reduction goes through those tables, whichever collective component runs it. Windows call the same kernels, in place of their own copy.

These were thought through, and not built.
- Changing `ompi_op_ddt_map` would cure the first two. But `MPI_REAL16` has the very number of `MPI_LONG_DOUBLE`, and the Fortran integer that of `MPI_BYTE`.
- Giving those types new numbers would mislead other code, which uses the number to describe a type to another rank.
- Reductions of our own in the `coll` component would miss `MPI_Reduce_local`, and would need each algorithm twice.

One trap: Open MPI's selection releases a module once too often for each entry that has a three-buffer form, so the module takes extra references.

**Cost.** A few comparisons for each call on the shared entries, not measured. `MPI_FLOAT`, `MPI_DOUBLE` and the signed integers don't pass through the component.

**Test.** The case of this name. With Open MPI's own operators it shows the 12 pairs.
