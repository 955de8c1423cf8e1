// Each rank names some edges between any ranks, and checks those that MPI_Dist_graph_create gives
// it.
#include <mpi.h>
#include <stdio.h>

enum { most = 4096 };

static int count_named_by(int rank) {
  return rank % 7 == 0 ? 0 : rank == 5 ? 700 : rank % 9;
}
static int source_of(int rank, int index, int size) {
  return (rank * 13 + index * 5) % size;
}
static int destination_of(int rank, int index, int size) {
  return (rank * 3 + index * index) % size;
}

int main(int count, char** words) {
  static int sources[most], degrees[most], destinations[most], weights[most];
  static int in[most], in_weights[most], out[most], out_weights[most];
  int rank, size, in_degree, out_degree, weighted;
  MPI_Comm graph;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int index = 0; index < count_named_by(rank); ++index) {
    sources[index] = source_of(rank, index, size);
    degrees[index] = 1;
    destinations[index] = destination_of(rank, index, size);
    weights[index] = rank * most + index;
  }
  MPI_Dist_graph_create(MPI_COMM_WORLD, count_named_by(rank), sources, degrees, destinations,
                        weights, MPI_INFO_NULL, 0, &graph);
  MPI_Dist_graph_neighbors_count(graph, &in_degree, &out_degree, &weighted);
  MPI_Dist_graph_neighbors(graph, in_degree, in, in_weights, out_degree, out, out_weights);

  // They come in the order of those who have named them, as in a small graph.
  int ins = 0, outs = 0, wrong = 0;
  for (int namer = 0; namer < size; ++namer) {
    for (int index = 0; index < count_named_by(namer); ++index) {
      const int from = source_of(namer, index, size), to = destination_of(namer, index, size);
      const int weight = namer * most + index;
      if (to == rank) wrong += in[ins] != from || in_weights[ins] != weight;
      if (from == rank) wrong += out[outs] != to || out_weights[outs] != weight;
      ins += to == rank;
      outs += from == rank;
    }
  }
  wrong += ins != in_degree || outs != out_degree;
  MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("%d\n", wrong);
  MPI_Finalize();
  return 0;
}
