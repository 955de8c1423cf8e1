# MPI_Finalize took minutes with many receives

**How it showed.** Over Orrery, a rank with 2 million receives that nothing would match was still in `MPI_Finalize` after 100 s. A loss can leave a program with such receives.

**Found by.** The developer, while fixing [the answers of a rank with no request left](mpi-rank-with-no-request-left-never-answers.md).

**Cause.** The call cancelled every receive, took 64 outcomes, and began again.

**Fix.** It takes all the outcomes that there are before it looks at the rest.

**Cost.** None.

**Test.** `tests/cases/mpi-rank-with-no-request-left-never-answers`.
