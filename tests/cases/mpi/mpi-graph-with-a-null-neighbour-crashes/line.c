// A line of ranks, of which one at an end names an edge to or from MPI_PROC_NULL. Then they make it
// without that edge.
#include <mpi.h>
#include <stdio.h>

#define EXPECT(claim) \
  ((claim) ? 0 : (puts("wrong: " #claim), fflush(stdout), MPI_Abort(MPI_COMM_WORLD, 1)))

static int create(int count, int source, int destination, MPI_Comm* line) {
  const int degree = 1, weight = source + 7;
  return MPI_Dist_graph_create(MPI_COMM_WORLD, count, &source, &degree, &destination, &weight,
                               MPI_INFO_NULL, 1, line);
}

static void check(MPI_Comm line, int rank, int last) {
  int ins, outs, weighted, in, out, in_weight, out_weight, heard = -1;
  MPI_Dist_graph_neighbors_count(line, &ins, &outs, &weighted);
  EXPECT(ins == (rank > 0) && outs == !last && weighted);
  MPI_Dist_graph_neighbors(line, ins, &in, &in_weight, outs, &out, &out_weight);
  EXPECT(rank == 0 || (in == rank - 1 && in_weight == in + 7));
  EXPECT(last || (out == rank + 1 && out_weight == rank + 7));
  MPI_Neighbor_allgather(&rank, 1, MPI_INT, &heard, 1, MPI_INT, line);
  EXPECT(heard == rank - 1);
}

int main(int argc, char** argv) {
  int rank, size;
  MPI_Comm line, copy;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const int last = rank + 1 == size;
  EXPECT(create(1, rank, last ? MPI_PROC_NULL : rank + 1, &line) == MPI_ERR_RANK);
  EXPECT(create(1, rank == 0 ? MPI_PROC_NULL : rank - 1, rank, &line) == MPI_ERR_RANK);
  EXPECT(create(!last, rank, rank + 1, &line) == MPI_SUCCESS);
  EXPECT(MPI_Comm_dup(line, &copy) == MPI_SUCCESS);
  check(line, rank, last), MPI_Comm_free(&line);
  check(copy, rank, last), MPI_Comm_free(&copy);
  MPI_Finalize();
}
