// usage: ranks SIZE
// Each of four ranks asks for its place in a grid, and in a graph without edges, of that size.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  int size = atoi(argv[1]), zeroes[4] = {0}, in_grid, in_graph;
  MPI_Init(&argc, &argv);
  MPI_Cart_map(MPI_COMM_WORLD, 1, &size, zeroes, &in_grid);
  MPI_Graph_map(MPI_COMM_WORLD, size, zeroes, zeroes, &in_graph);
  if (in_grid >= size) printf("wrong: place %d in a grid of %d\n", in_grid, size);
  if (in_graph >= size) printf("wrong: place %d in a graph of %d\n", in_graph, size);
  puts("looked");
  return MPI_Finalize();
}
