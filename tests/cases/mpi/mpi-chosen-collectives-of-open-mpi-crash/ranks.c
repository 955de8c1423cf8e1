// Makes the common collectives, short and long, on the world and on parts of it, and checks them.
#include <mpi.h>
#include <stdio.h>

enum { longest = 20000, most = 8 };

static int part[longest], result[longest], all[most * longest];

static int count_mistakes(MPI_Comm comm, int count) {
  int rank, size, mistakes = 0;
  MPI_Request request;
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &size);
  const int last = count - 1, sum = size * (size - 1) / 2;
  part[last] = result[last] = rank;
  MPI_Bcast(result, count, MPI_INT, size - 1, comm);
  mistakes += result[last] != size - 1;
  MPI_Reduce(part, result, count, MPI_INT, MPI_SUM, 0, comm);
  mistakes += rank == 0 && result[last] != sum;
  MPI_Allreduce(part, result, count, MPI_INT, MPI_SUM, comm);
  mistakes += result[last] != sum;
  MPI_Gather(part, count, MPI_INT, all, count, MPI_INT, 0, comm);
  MPI_Scatter(all, count, MPI_INT, result, count, MPI_INT, 0, comm);
  mistakes += result[last] != rank;
  MPI_Allgather(part, count, MPI_INT, all, count, MPI_INT, comm);
  mistakes += all[size * count - 1] != size - 1;
  MPI_Ireduce(part, result, count, MPI_INT, MPI_SUM, 0, comm, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  mistakes += rank == 0 && result[last] != sum;
  MPI_Barrier(comm);
  return mistakes;
}

int main(int argc, char** argv) {
  int rank, mistakes = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int share = 6; share > 1; --share) {
    MPI_Comm comm;
    MPI_Comm_split(MPI_COMM_WORLD, rank / share, 0, &comm);
    mistakes += count_mistakes(comm, 1) + count_mistakes(comm, longest);
    MPI_Comm_free(&comm);
    mistakes += count_mistakes(MPI_COMM_WORLD, 1) + count_mistakes(MPI_COMM_WORLD, longest);
  }
  MPI_Finalize();
  puts(mistakes == 0 ? "right" : "wrong");
}
