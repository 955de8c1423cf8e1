// A line of ranks, whose ends have MPI_PROC_NULL for a neighbour. Its place in a buffer is left
// alone, as in a Cartesian topology.
#include <mpi.h>
#include <stdio.h>

#define EXPECT(claim) \
  ((claim) ? 0 : (puts("wrong: " #claim), fflush(stdout), MPI_Abort(MPI_COMM_WORLD, 1)))

static int near[2], in[2];

static int has_heard(int error) {
  const int right = error == MPI_SUCCESS && in[0] == near[0] && in[1] == near[1];
  in[0] = in[1] = MPI_PROC_NULL;
  return right;
}

int main(int argc, char** argv) {
  int rank, size;
  MPI_Comm line;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const int out[] = {rank, rank}, ones[] = {1, 1}, places[] = {0, 1};
  const MPI_Aint bytes[] = {0, sizeof(int)};
  const MPI_Datatype types[] = {MPI_INT, MPI_INT};
  near[0] = rank > 0 ? rank - 1 : MPI_PROC_NULL;
  near[1] = rank + 1 < size ? rank + 1 : MPI_PROC_NULL;
  in[0] = in[1] = MPI_PROC_NULL;
  EXPECT(!MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 2, near, ones, 2, near, ones,
                                         MPI_INFO_NULL, 0, &line));
  EXPECT(has_heard(MPI_Neighbor_allgather(out, 1, MPI_INT, in, 1, MPI_INT, line)));
  EXPECT(has_heard(MPI_Neighbor_allgatherv(out, 1, MPI_INT, in, ones, places, MPI_INT, line)));
  EXPECT(has_heard(MPI_Neighbor_alltoall(out, 1, MPI_INT, in, 1, MPI_INT, line)));
  EXPECT(has_heard(
      MPI_Neighbor_alltoallv(out, ones, places, MPI_INT, in, ones, places, MPI_INT, line)));
  EXPECT(has_heard(MPI_Neighbor_alltoallw(out, ones, bytes, types, in, ones, bytes, types, line)));
  MPI_Ineighbor_allgather(out, 1, MPI_INT, in, 1, MPI_INT, line, &request);
  EXPECT(has_heard(MPI_Wait(&request, MPI_STATUS_IGNORE)));
  EXPECT(!MPI_Barrier(line));
  MPI_Finalize();
}
