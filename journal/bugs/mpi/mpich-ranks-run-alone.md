# MPICH's ranks ran alone

**How it showed.** Under `orrery run`, each rank of an MPICH program was rank 0 of a world of 1. The status was 0, and nothing was said.

**Cause.** MPICH looks for `PMI_FD` or `PMI_PORT`. It found neither, and concluded that it had been started by hand.

**Fix.** Each machine serves PMI-1, on the port that its PMIx server already has. Where a job has no server, `PMI_PORT` holds a sentence, which MPICH prints as it fails.
[Serving PMI on the PMIx port](../../serving-pmi-on-the-pmix-port.md) has the options and what is left.

**Cost.** A job opens no further port or descriptor until an MPICH rank calls.

**Test.** `tests/cases/mpi/mpich-ranks-run-alone`, and `PmiServer.*` in `tests/launch`.
