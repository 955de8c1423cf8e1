// Both ranks start the call, and rank 0 then computes for 2 s. The control is an MPI_Iallreduce.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, word = 1;
  MPI_Comm copy;
  MPI_Request request;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (argc > 1)
    MPI_Iallreduce(MPI_IN_PLACE, &word, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
  else
    MPI_Comm_idup(MPI_COMM_WORLD, &copy, &request);
  const double start = MPI_Wtime();
  if (rank == 0) sleep(2);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  const double took = MPI_Wtime() - start;
  if (rank == 1) printf("%s: rank 1 waited %.2f s\n", took > 1 ? "bad" : "good", took);
  MPI_Finalize();
}
