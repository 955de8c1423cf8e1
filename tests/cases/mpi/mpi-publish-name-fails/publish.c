// Rank 0 publishes a name, and every rank looks it up.
#include <mpi.h>
#include <string.h>

int main(int argc, char** argv) {
  char found[MPI_MAX_PORT_NAME] = "";
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (rank == 0) MPI_Publish_name("service", MPI_INFO_NULL, "port");
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Lookup_name("service", MPI_INFO_NULL, found);
  MPI_Finalize();
  return strcmp(found, "port") == 0 ? 0 : 9;
}
