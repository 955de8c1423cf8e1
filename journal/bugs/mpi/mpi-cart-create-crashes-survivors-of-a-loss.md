# MPI_Cart_create crashed the survivors of a loss

**How it showed.** Six ranks called `MPI_Cart_create` in a loop over Orrery, and one was killed. In about a quarter of the jobs a survivor died in the call. `MPI_Graph_create` did the same.

**Found by.** A tester of the MPI components.

**Cause.** If the last step fails, Open MPI frees a list of processes that the new group owns already, and then that group.

**Fix.** That step, `ompi_comm_enable`, is redirected to one that gives the group a copy. It also keeps the communicator from being released twice if the component can't add it.

**Cost.** One more of Open MPI's functions is redirected.

**Test.** `tests/cases/mpi-cart-create-crashes-survivors-of-a-loss`, and `MpiCorner` with `topologies`.
