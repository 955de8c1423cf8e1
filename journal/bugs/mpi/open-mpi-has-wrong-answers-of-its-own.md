# Open MPI has wrong answers of its own

**How it showed.** Of the 34 programs in `tests/cases/mpi-programs/peers.c`, 16 go wrong over Orrery, and three more on Open MPI's own transports. Each of them
goes wrong under a plain `mpirun` too.

**Found by.** The audit of 99c9612.

**Cause.** Open MPI 4.1.4's collectives, operators, datatypes and files, and for the three its component `ob1`.

**Fix.** [A choice of algorithms](mpi-gather-of-columns-gives-wrong-values.md) cures four of the 16, and [`read_all_past_end` is fixed](../mpi-files/mpi-collective-read-counts-past-the-end.md) too. [Collectives of our own](mpi-collectives-mishandle-datatypes.md) cure seven more. The rest took [operators](mpi-reductions-misread-some-datatypes.md) and [datatypes](mpi-vector-with-a-stride-of-minus-one-goes-forwards.md),
and the three [wrappers around `ob1`](mpi-own-transports-mishandle-messages.md). Before that, these choices of parameters were tried:

| Case | Choice | Outcome |
|---|---|---|
| `alltoallw_alone` | `coll=^self` | Right, but `MPI_Exscan` on one rank then crashes. |
| `inter_unlike_types` | `coll=^inter` | It crashes in the other component's scatter. |
| `local_copy`, `inter_ibarrier` | `coll=^self,inter,tuned` | Still wrong. |
| `unsigned_max`, `real16_sum` | `op=avx`, the only other arithmetic | Still wrong. |
| `ialltoallv_in_place`, `stride_minus_one` | None | Only `libnbc` has the first, and no parameter chooses its algorithm. The datatype engine has no parameters. |

**Cost.** None.

**Test.** The case of this name, and those of the pages above.
