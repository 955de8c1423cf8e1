#include <mpi.h>

#include <vector>

std::vector<double> table(4000000, 1.0);
MPI_Fint world = MPI_Comm_c2f(MPI_COMM_WORLD);
