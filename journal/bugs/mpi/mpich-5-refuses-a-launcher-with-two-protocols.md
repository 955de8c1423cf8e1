# MPICH 5 refused a launcher with two protocols

**How it showed.** The first version of the PMI-1 server ran MPICH 3.2 and 4.0. With 5.0, `MPI_Init` failed: "Found both env vars PMI_SIZE and PMIX_NAMESPACE".

**Cause.** MPICH 5 guesses its protocol from the environment. The launcher can't know the library behind a script, so it offers both.

**Fix.** The launcher sets `MPIR_CVAR_PMI_VERSION=1`, unless the user has set it. In a job without a server it also sets `PMI_DEBUG=1`, without which MPICH 5 keeps the reason to itself.

**Cost.** A build of MPICH 5 that speaks only PMIx presumably needs `MPIR_CVAR_PMI_VERSION=x`. No such build was tried.

**Test.** `tests/cases/mpi/mpich-5-refuses-a-launcher-with-two-protocols`.
