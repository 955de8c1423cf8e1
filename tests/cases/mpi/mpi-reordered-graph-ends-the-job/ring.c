// A ring as a graph topology, which MPI may reorder. Each rank checks its neighbours and what they
// send.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int rank, size, one = 1, from, to, weight = 5, got = -1;
  MPI_Comm ring;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank),
      MPI_Comm_size(MPI_COMM_WORLD, &size);
  to = (rank + 1) % size;
  MPI_Dist_graph_create(MPI_COMM_WORLD, 1, &rank, &one, &to, &weight, MPI_INFO_NULL, 1, &ring);
  MPI_Comm_rank(ring, &rank), MPI_Dist_graph_neighbors(ring, 1, &from, &weight, 1, &to, &weight);
  MPI_Neighbor_alltoall(&rank, 1, MPI_INT, &got, 1, MPI_INT, ring);
  puts(to == (rank + 1) % size && got == (rank + size - 1) % size ? "right" : "WRONG");
  return MPI_Finalize();
}
