# MPI's collectives mishandled datatypes

**How it showed.** Seven programs of `peers.c` gave wrong values or hung, on both paths and under a plain `mpirun`. They were among [Open MPI's own wrong answers](open-mpi-has-wrong-answers-of-its-own.md).

**Found by.** The audit of 99c9612. The siblings were found by reading Open MPI 4.1.4's source, and by the random test below.

**Cause.**

| Case | Cause | Siblings |
|---|---|---|
| `local_copy` | A rank's own block is copied between unlike types in steps of 64 KB. If the items are contiguous with gaps between them, and the last step lies within the last item, the packer reports no parts, and that step is dropped. | Every gather, scatter, allgather and all-to-all. Messages don't use that report. |
| `inter_unlike_types` | An algorithm takes one member's count or type for everybody's. | The gathers and allgathers between groups. Bruck's all-to-all and the split broadcasts, both from 16 ranks on. |
| `empty_type` | Open MPI returns early for a count of zero, but not for an empty type. | Every call that does so. A nonblocking one also leaves the members' tags out of step, as does a count of zero beside `MPI_PROC_NULL` as the root. |
| `alltoallw_alone` | The component for one rank takes displacements in bytes for displacements in items. | None. |
| `ialltoallv_in_place`, `ialltoallw_in_place` | The nonblocking in-place schedules go wrong where the blocks of a pair are empty, or differ in type. They were replaced, and not traced further. | `MPI_Ialltoall`, and the persistent forms. |
| `inter_ibarrier` | A group's rank 0 releases the *remote* group once it has heard from that group, so nobody waits for the right one. | `MPIX_Barrier_init`. |

These turned up on the way:

- Temporary buffers have no room for a type whose extent is negative.
- A persistent collective doesn't retain its datatypes, and crashes if the program frees one.
- A nonblocking collective doesn't retain its communicator, and crashes if the program frees that before the wait.
- `MPI_Ialltoallw` on a topology retains a datatype for each neighbour and not for each member, and so reads past the program's arrays.
- The nonblocking all-to-alls among neighbours use one tag and one order for both directions, which swaps the blocks along an axis of one or two ranks that wraps around.
- `MPI_Allgather` in place chooses its algorithm by the send count, which MPI says is ignored.
- `MPI_Gatherv` stops at a part that is too long, and leaves the later parts for the next call.

**Fix.** [Schedules of our own, and adapters before Open MPI's tuned algorithms](../../mpi-collectives.md).

One call is left as it is. `MPI_Neighbor_allgather` returns at once, before any component is asked, if either count is zero. MPI wants one signature at all members, so a rank that passes zero only because it has no destinations is in error.

**Cost.** It is on the design's page.

**Test.** The case of the same name, and `MpiCollectives.*`. Those make random calls of all 22 collectives in their three forms, and compare each rank's whole memory with a plain reference. With `OMPI_MCA_coll=^orrery`, each of the 22 fails by itself within 160 rounds, most by a crash.
