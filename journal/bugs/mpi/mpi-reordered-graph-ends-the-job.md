# A graph that may be reordered ended the job

**How it showed.** `MPI_Dist_graph_create` with `reorder` set, on two machines with bound ranks, printed "Not enough slots/constraints" and exited with 255.

**Found by.** The audit of 99c9612.

**Cause.** Open MPI's `treematch` component gets no node numbers for other machines' ranks from our PMIx server, and takes its own machine for the only one. Supplying
them is not enough: where it does reorder, it gives wrong neighbours, under a plain `mpirun` too.

**Fix.** The launcher sets `OMPI_MCA_topo=^treematch`. MPI need not reorder.

**Cost.** Ranks are never reordered to suit a graph.

**Test.** The case of the same name.
