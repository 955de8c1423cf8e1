# An MPI rank with no request left never answered

**How it showed.** Over Orrery, a rank posted receives until it got `MPI_ERR_NO_MEM`. Another rank then cancelled sends to it, and waited for ever.

**Found by.** The developer, while reading the messaging component.

**Cause.** The program could take the endpoint's last request, and the component ignored the refusal of its own notices. Word of a cut, the rejection of a synchronous message and a step of `MPI_Comm_create_group` went the same way.

**Fix.** The last 3,072 requests are kept from the program. A notice that is refused even so is sent later, in order.

**Cost.** A rank has that many fewer unfinished messages, of 2 million.

**Test.** `tests/cases/mpi-rank-with-no-request-left-never-answers`.
