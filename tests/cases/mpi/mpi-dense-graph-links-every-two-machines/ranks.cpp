// Each rank names 130 edges between any ranks, or 2 as a control, and checks those that it is
// given. Rank 0 prints the wrong ones, and a machine's mean number of links.
#include <mpi.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <vector>

int main(int count, char** words) {
  MPI_Init(&count, &words);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int named = std::getenv("CONTROL") != nullptr ? 2 : 130;
  const auto source_of = [&](int weight) { return weight * 5 / 3 % size; };
  const auto destination_of = [&](int weight) { return weight * weight % size; };
  std::vector<int> sources, destinations, weights;
  for (int weight = rank * named; weight < (rank + 1) * named; ++weight) {
    sources.push_back(source_of(weight));
    destinations.push_back(destination_of(weight));
    weights.push_back(weight);
  }
  MPI_Comm graph = MPI_COMM_NULL;
  MPI_Dist_graph_create(MPI_COMM_WORLD, named, sources.data(), std::vector(named, 1).data(),
                        destinations.data(), weights.data(), MPI_INFO_NULL, 0, &graph);

  int in_degree = 0, out_degree = 0, weighted = 0;
  MPI_Dist_graph_neighbors_count(graph, &in_degree, &out_degree, &weighted);
  std::vector<int> in(size * named), in_weights(in), out(in), out_weights(in);
  MPI_Dist_graph_neighbors(graph, in_degree, in.data(), in_weights.data(), out_degree, out.data(),
                           out_weights.data());
  int ins = 0, outs = 0;
  long wrong = 0;
  for (int weight = 0; weight < size * named; ++weight) {
    const int from = source_of(weight), to = destination_of(weight);
    if (to == rank) wrong += in[ins] != from || in_weights[ins] != weight;
    if (from == rank) wrong += out[outs] != to || out_weights[outs] != weight;
    ins += to == rank;
    outs += from == rank;
  }
  wrong += ins != in_degree || outs != out_degree;

  MPI_Barrier(MPI_COMM_WORLD);
  const orrery::Endpoint observer = orrery::Endpoint::open().value();
  long sums[] = {wrong, static_cast<long>(observer.statistics().value().connected_machines)};
  MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) std::printf("%ld %ld\n", sums[0], sums[1] / size);
  MPI_Finalize();
}
