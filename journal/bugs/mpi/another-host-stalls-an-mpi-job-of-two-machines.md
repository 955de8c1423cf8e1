# Another host stalled an MPI job of two machines

**How it showed.** A third host sent one byte to a rank's port, and a job of 3 s had not ended after 20 s.

**Found by.** The developer, while fixing a related bug.

**Cause.** Open MPI's TCP transport accepts any connection, and blocks on half a greeting. It has no setting for whom to admit.

**Fix.** A component of ours finds those listeners in Open MPI's event loop before they are first served, and attaches a socket filter that drops everything. Each rank
publishes its host's addresses with the rest of its facts, and the filter then admits those. Binding to the agent's interface would not have helped, as the stranger is on that network.

**Cost.** In `MPI_Init` each rank reads one more fact of every other, and each packet of those connections passes the filter. Neither was measured. An address is no proof:
other users of the job's hosts still get in, which docs/security.md says. `--mpi-transport orrery` has no such ports.

**Test.** `tests/cases/another-host-stalls-an-mpi-job-of-two-machines`.
