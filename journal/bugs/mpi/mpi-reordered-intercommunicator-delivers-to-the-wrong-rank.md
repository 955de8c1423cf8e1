# MPI: reordered intercommunicator delivers to the wrong rank

**How it showed.** MPI_Comm_create on an intercommunicator is given a group whose ranks are in another order than in the parent. That side numbers itself by the new order, and the other side numbers it by the old one. So messages and the blocks of collectives reach the wrong ranks, with no error. Receives that name their source, and reductions, hang.

**Found by.** The independent test of MPI, by a model.

**Likely cause.** It is inherited, and a plain mpirun has it too. Open MPI's ompi_comm_create gathers each remote process's new rank, but uses that only to tell members from the rest, and lists the members in the parent's order. Communicator::create takes c_remote_group as it is.

**Fix.** None has been tried. The finder's idea: Wrap ompi_comm_create in src/mpi/hook/communicators.cpp. On an intercommunicator it can be a split, with the rank in the group as the key, and MPI_UNDEFINED as the colour of the others. Open MPI 5 has the same code in ompi_comm_create_w_info.

**Test.** The case of this name, which is marked as open.
