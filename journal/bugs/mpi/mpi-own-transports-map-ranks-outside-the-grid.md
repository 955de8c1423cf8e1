# On Open MPI's own transports, MPI_Cart_map places ranks outside the grid

**How it showed.** With `--mpi-transport open-mpi`, `MPI_Cart_map` and `MPI_Graph_map` give a rank for which the topology has no room its own number, and not `MPI_UNDEFINED`, as under `mpirun`.

**Found by.** The author of a related fix, a model.

**Cause.** Open MPI's two calls return the caller's rank and ask no component, and on these transports no call is redirected.

**Fix.** Both calls are [wrapped](mpi-count-of-0-at-one-member-shifts-later-collectives.md) on either transport, in place of [their redirection](mpi-cart-map-places-ranks-outside-the-grid.md). That needs no leave to change code.

**Cost.** None.

**Test.** The case of this name.
