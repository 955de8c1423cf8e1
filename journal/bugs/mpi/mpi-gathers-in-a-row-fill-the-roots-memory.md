# Gathers in a row filled the root's memory

**How it showed.** On the default path, 100,000 gathers of 8 bytes on 16 ranks grew the root by over 800 MB, against 55 MB under a plain `mpirun`.

**Found by.** A tester of [the launcher's choice of algorithms](mpi-gather-of-columns-gives-wrong-values.md).

**Cause.** In the plain linear gather, a rank's part is one small send. So all ran ahead of the root, where `ob1` keeps unexpected messages without a limit.

**Fix.** On that path the launcher chooses `linear_sync`, in which the root asks each rank for its part. It too is right for the gather of columns. Over Orrery the caps on envelopes and payloads bound what the root keeps, so the plain one stays.

**Cost.** A gather takes a round trip for each rank, and no rank leaves it before the root has come. MPI allows that. A part that was too long [made the later ranks wait for ever](mpi-gather-that-truncates-hangs-or-spoils-the-next.md), which has since been mended.

**Test.** The case of the same name.
