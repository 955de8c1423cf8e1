# Open MPI 5's ranks ran alone without a server

**How it showed.** With `--pmix off`, or behind a script on more than 16 simulated machines, each rank of an Open MPI 5 program was a world of one, and the status was 0.

**Cause.** The launcher made `MPI_Init` fail through the frameworks `schizo` and `ess`, which Open MPI 5 no longer has. It takes `PMIX_ERR_UNREACH` to mean that it was started by hand.

**Fix.** A job without a server gets `PMIX_NAMESPACE` and no `PMIX_RANK`. libpmix answers that with another error, so this doesn't depend on the MPI above it. Open MPI 5 then says that it needs a PMIx server.
Open MPI 4 mistranslates that error as "Buffer type mismatch", so the ranks also get `OMPI_MCA_pmix` with a sentence for the component's name. Both versions fail on that first, and print it.

**Not chosen.** `OMPI_MCA_pml=none` fails too, but gives no reason, does nothing for an MPICH that is built on libpmix, and would yield to a user's own `pml`.

**What is left.** Where a server exists and a wrapper cuts the rank off from it, as `unshare -n` does, libpmix still answers `PMIX_ERR_UNREACH`. With Open MPI 5.0.11 every rank but 0 then failed in `MPI_Init`,
so the job fails. Rank 0 ran alone up to `MPI_Finalize`. No setting was found that fails only that path. [That has its own page](mpi-5-rank-0-runs-alone-in-another-network.md).

**Test.** `tests/cases/mpi/mpi-5-ranks-run-alone-without-a-server`.
