# Another host stalled an MPI job

**How it showed.** Another host sent one byte to a rank of a job of one machine, and the job hung for as long as the connection lasted.

**Found by.** The audit of 99c9612.

**Cause.** Open MPI's TCP transport listens on every interface, even with nobody to talk to, and blocks on half a greeting.

**Fix.** For a job of one machine the launcher sets `OMPI_MCA_btl=self,vader`. [Jobs of several](another-host-stalls-an-mpi-job-of-two-machines.md) need the ports.

**Cost.** That setting overrules a choice of transports in Open MPI's parameter files. A variable still wins.

**Test.** `tests/cases/another-host-stalls-an-mpi-job`.
