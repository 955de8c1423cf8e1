#include "bench/features/collectives.hpp"

#include <numeric>

#include "bench/features/mpi/mpi_features.hpp"

namespace orrery::bench {
namespace {

using enum Collective;

/// The counts and displacements of equal blocks.
struct Listing {
  Listing(int ranks, int count) : counts(ranks, count), starts(ranks) {
    std::exclusive_scan(counts.begin(), counts.end(), starts.begin(), 0);
  }

  std::vector<int> counts;
  std::vector<int> starts;
};

/// The values of the shorter buffer.
int count_of_block(ByteView input, ByteSpan output) {
  return static_cast<int>(std::min(input.size(), output.size()) / sizeof(double));
}

void call_with_request(int ranks, Collective kind, int root, ByteView input, ByteSpan output) {
  const void* in = input.data();
  void* out = output.data();
  const int count = count_of_block(input, output);
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Datatype type = MPI_DOUBLE;
  MPI_Request request = MPI_REQUEST_NULL;
  std::optional<Listing> all;
  switch (kind) {
    case barrier: MPI_Ibarrier(world, &request); break;
    case allreduce: MPI_Iallreduce(MPI_IN_PLACE, out, count, type, MPI_SUM, world, &request); break;
    case reduce: MPI_Ireduce(in, out, count, type, MPI_SUM, root, world, &request); break;
    case reduce_scatter:
      MPI_Ireduce_scatter_block(in, out, count, type, MPI_SUM, world, &request);
      break;
    case scan: MPI_Iscan(in, out, count, type, MPI_SUM, world, &request); break;
    case broadcast: MPI_Ibcast(out, count, type, root, world, &request); break;
    case gather: MPI_Igather(in, count, type, out, count, type, root, world, &request); break;
    case scatter: MPI_Iscatter(in, count, type, out, count, type, root, world, &request); break;
    case allgather: MPI_Iallgather(in, count, type, out, count, type, world, &request); break;
    case alltoall:
      MPI_Ialltoall(in, count / ranks, type, out, count / ranks, type, world, &request);
      break;
    case alltoallv:
      all.emplace(ranks, count / ranks);
      MPI_Ialltoallv(in, all->counts.data(), all->starts.data(), type, out, all->counts.data(),
                     all->starts.data(), type, world, &request);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

void call_with_list(int ranks, Collective kind, int root, ByteView input, ByteSpan output) {
  const void* in = input.data();
  void* out = output.data();
  const int count = count_of_block(input, output);
  const Listing all(ranks, count);
  const int* counts = all.counts.data();
  const int* starts = all.starts.data();
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Datatype type = MPI_DOUBLE;
  switch (kind) {
    case gather: MPI_Gatherv(in, count, type, out, counts, starts, type, root, world); break;
    case scatter: MPI_Scatterv(in, counts, starts, type, out, count, type, root, world); break;
    case allgather: MPI_Allgatherv(in, count, type, out, counts, starts, type, world); break;
    default: MPI_Reduce_scatter(in, out, counts, type, MPI_SUM, world);
  }
}

void survey_own_operator(Survey& survey) {
  // NOLINTNEXTLINE(readability-non-const-parameter): MPI gives the signature.
  const auto add = [](void* terms, void* sums, int* count, MPI_Datatype*) {
    for (int index = 0; index < *count; ++index)
      static_cast<double*>(sums)[index] += static_cast<double*>(terms)[index];
  };
  MPI_Op sum{};
  MPI_Op_create(add, 1, &sum);
  survey_collective(survey, "allreduce_by_own_operator", allreduce,
                    [&](Collective, int, ByteView input, ByteSpan output) {
                      MPI_Allreduce(MPI_IN_PLACE, output.data(), count_of_block(input, output),
                                    MPI_DOUBLE, sum, MPI_COMM_WORLD);
                    });
  MPI_Op_free(&sum);
}

/// Each rank has a block only for the next.
void survey_rings(Survey& survey) {
  using Pass = std::function<void(const double* out, double* in, int count)>;
  const auto ring = [&](std::string_view name, const Pass& pass) {
    survey.feature(name, some_lengths, [&](std::size_t count) {
      survey.time({count,
                   [&](std::size_t at) {
                     pass(survey.sent(at, count).data(), survey.received(at, count).data(),
                          static_cast<int>(count));
                   },
                   [&](std::size_t at) {
                     survey.expect(survey.received(at, count), survey.previous, at);
                   }});
    });
  };
  std::vector<int> sent(survey.ranks);
  std::vector<int> received(survey.ranks);
  const std::vector<int> starts(survey.ranks);
  ring("sparse_alltoallv", [&](const double* out, double* in, int count) {
    sent[survey.next] = received[survey.previous] = count;
    MPI_Alltoallv(out, sent.data(), starts.data(), MPI_DOUBLE, in, received.data(), starts.data(),
                  MPI_DOUBLE, MPI_COMM_WORLD);
  });
  ring("sparse_ialltoallv", [&](const double* out, double* in, int count) {
    sent[survey.next] = received[survey.previous] = count;
    MPI_Request request{};
    MPI_Ialltoallv(out, sent.data(), starts.data(), MPI_DOUBLE, in, received.data(), starts.data(),
                   MPI_DOUBLE, MPI_COMM_WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  });
  MPI_Comm graph{};
  const int weight = 1;
  MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, &survey.previous, &weight, 1, &survey.next,
                                 &weight, MPI_INFO_NULL, 0, &graph);
  ring("neighbor_alltoall", [&](const double* out, double* in, int count) {
    MPI_Neighbor_alltoall(out, count, MPI_DOUBLE, in, count, MPI_DOUBLE, graph);
  });
  MPI_Comm_free(&graph);
}

/// Each is used once, since a library may leave work until then.
void survey_communicators(Survey& survey) {
  const auto making = [&](std::string_view name, int members, const auto& make) {
    const auto make_and_use = [&](std::size_t) {
      MPI_Comm made{};
      make(&made);
      int count = 1;
      MPI_Allreduce(MPI_IN_PLACE, &count, 1, MPI_INT, MPI_SUM, made);
      survey.expect(count == members);
      MPI_Comm_free(&made);
    };
    survey.feature(name, one_value, [&](std::size_t) { survey.time({1, make_and_use}); });
  };
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Group all{};
  MPI_Comm_group(world, &all);
  const std::array sides{2, survey.ranks / 2};
  const std::array wraps{1, 1};
  making("comm_split", survey.ranks / 2,
         [&](MPI_Comm* made) { MPI_Comm_split(world, survey.rank % 2, 0, made); });
  making("comm_create_group", survey.ranks,
         [&](MPI_Comm* made) { MPI_Comm_create_group(world, all, 0, made); });
  making("cart_create", survey.ranks,
         [&](MPI_Comm* made) { MPI_Cart_create(world, 2, sides.data(), wraps.data(), 0, made); });
  MPI_Group_free(&all);
}

}  // namespace

void survey_mpi_collectives(Survey& survey) {
  for (std::uint8_t index = 0; const std::string name : collective_names) {
    const Collective kind{index++};
    survey_collective(survey, "i" + name, kind, std::bind_front(call_with_request, survey.ranks));
    if (kind == gather || kind == scatter || kind == allgather || kind == reduce_scatter)
      survey_collective(survey, name + "v", kind, std::bind_front(call_with_list, survey.ranks));
  }
  survey_own_operator(survey);
  survey_rings(survey);
  survey_communicators(survey);
}

}  // namespace orrery::bench
