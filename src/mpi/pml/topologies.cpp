#include "mpi/pml/topologies.hpp"

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <span>
#include <vector>

#include "mpi/exports.hpp"
#include "mpi/hook/repairs.hpp"
#include "mpi/pml/component.hpp"
#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::pml {
namespace {

/// The caller frees the list and the communicator after a failure, and only then.
int enable(MPI_Comm parent, MPI_Comm made, int rank, int size, ompi_proc_t** members) {
  std::copy_n(members, size, made->c_local_group->grp_proc_pointers);
  ompi_group_increment_proc_count(made->c_local_group);
  made->c_my_rank = made->c_local_group->grp_my_rank = rank;
  made->error_handler = parent->error_handler;
  OBJ_RETAIN(made->error_handler);
  int error =
      hook::find_number(made, parent, nullptr, nullptr, nullptr, false, OMPI_COMM_CID_INTRA);
  if (error != OMPI_SUCCESS) return error;
  std::snprintf(made->c_name, MPI_MAX_OBJECT_NAME, "MPI_COMMUNICATOR %u", ompi_comm_get_cid(made));
  // After some failures the activation releases it, and changes the handle.
  MPI_Comm handle = made;
  OBJ_RETAIN(handle);
  error =
      ompi_comm_activate(&handle, parent, nullptr, nullptr, nullptr, false, OMPI_COMM_CID_INTRA);
  if (handle == made) OBJ_RELEASE(handle);
  if (error == OMPI_SUCCESS) std::free(static_cast<void*>(members));
  return error;
}

/// As in Open MPI, only a duplicate takes hints.
int duplicate_without_attributes(MPI_Comm parent, opal_info_t* hints, MPI_Comm* result) {
  MPI_Comm plain = MPI_COMM_NULL;
  int error = ompi_comm_create(parent, parent->c_local_group, &plain);
  if (error != OMPI_SUCCESS) return error;
  if (hints == nullptr || hints == &ompi_mpi_info_null.info.super) {
    *result = plain;
    return OMPI_SUCCESS;
  }
  error = ompi_comm_dup_with_info(plain, hints, result);
  // What is left of a duplicate that has failed still refers to its parent.
  if (error == OMPI_SUCCESS) ompi_comm_free(&plain);
  return error;
}

/// Open MPI frees the copy.
int* copy_of(const int* values, int count) {
  if (count == 0 || values == MPI_UNWEIGHTED) return nullptr;
  auto* copy = static_cast<int*>(std::malloc(count * sizeof(int)));
  if (copy == nullptr) throw std::bad_alloc();
  std::copy_n(values, count, copy);
  return copy;
}

int give_up(mca_topo_base_module_t* module, int error, MPI_Comm* result) {
  *result = MPI_COMM_NULL;
  OBJ_RELEASE(module);
  return error;
}

/// The module belongs to the new communicator, or else is released.
int create_adjacent(mca_topo_base_module_t* module, MPI_Comm parent, int in_degree,
                    const int* sources, const int* in_weights, int out_degree,
                    const int* destinations, const int* out_weights, opal_info_t* hints,
                    int reorder, MPI_Comm* result) {
  if (const int error = duplicate_without_attributes(parent, hints, result))
    return give_up(module, error, result);
  auto* graph = OBJ_NEW(mca_topo_base_comm_dist_graph_2_2_0_t);
  graph->indegree = in_degree;
  graph->in = copy_of(sources, in_degree);
  graph->inw = copy_of(in_weights, in_degree);
  graph->outdegree = out_degree;
  graph->out = copy_of(destinations, out_degree);
  graph->outw = copy_of(out_weights, out_degree);
  graph->weighted = in_weights != MPI_UNWEIGHTED || out_weights != MPI_UNWEIGHTED;
  module->mtc.dist_graph = graph;
  module->reorder = reorder != 0;
  (*result)->c_topo = module;
  (*result)->c_flags |= OMPI_COMM_DIST_GRAPH;
  return OMPI_SUCCESS;
}

/// One that a member has named. It travels as three MPI_INT.
struct Arc {
  int source = 0;
  int destination = 0;
  int weight = 0;
};

/// Each of the three ways below gives a member those that end at it, by the ranks of their namers.
using Arcs = std::vector<Arc>;

std::vector<int> starts_of(const std::vector<int>& counts) {
  std::vector<int> starts(counts.size());
  std::exclusive_scan(counts.begin(), counts.end(), starts.begin(), 0);
  return starts;
}

int hand_out(std::span<const Arc> arcs, MPI_Comm comm, Arcs& own) {
  std::vector<Arcs> by_end(ompi_comm_size(comm));
  for (const Arc& arc : arcs) {
    by_end[arc.destination].push_back(arc);
    if (arc.source != arc.destination) by_end[arc.source].push_back(arc);
  }
  Arcs out;
  std::vector<int> out_counts;
  for (const Arcs& some : by_end) {
    out.insert(out.end(), some.begin(), some.end());
    out_counts.push_back(3 * static_cast<int>(some.size()));
  }
  std::vector<int> in_counts(by_end.size());
  const int error = ORRERY_COLLECTIVE(alltoall, comm, out_counts.data(), 1, MPI_INT,
                                      in_counts.data(), 1, MPI_INT);
  if (error != OMPI_SUCCESS) return error;
  own.resize(std::reduce(in_counts.begin(), in_counts.end()) / 3);
  return ORRERY_COLLECTIVE(alltoallv, comm, out.data(), out_counts.data(),
                           starts_of(out_counts).data(), MPI_INT, own.data(), in_counts.data(),
                           starts_of(in_counts).data(), MPI_INT);
}

/// Shows every member all `total` arcs, of which this one's are from `first` on. Short reductions
/// link a machine to only a few others, where an alltoall links it to all.
int pass_round(std::span<const Arc> arcs, std::int64_t first, std::int64_t total, MPI_Comm comm,
               Arcs& own) {
  constexpr std::int64_t arcs_at_once = 4096 / sizeof(Arc);
  for (std::int64_t start = 0; start < total; start += arcs_at_once) {
    std::vector<Arc> some(std::min(arcs_at_once, total - start));
    const std::int64_t end = std::min(start + std::ssize(some), first + std::ssize(arcs));
    for (std::int64_t place = std::max(start, first); place < end; ++place)
      some[place - start] = arcs[place - first];
    const int error = ORRERY_COLLECTIVE(allreduce, comm, MPI_IN_PLACE, some.data(),
                                        3 * static_cast<int>(some.size()), MPI_INT, MPI_BOR);
    if (error != OMPI_SUCCESS) return error;
    for (const Arc& arc : some) {
      if (arc.source == comm->c_my_rank || arc.destination == comm->c_my_rank) own.push_back(arc);
    }
  }
  return OMPI_SUCCESS;
}

/// An arc on its way to one of its ends. It travels as five MPI_INT.
struct Parcel {
  Arc arc;
  int namer = 0;
  int end = 0;
};

/// Sends to the member that is `distance` on, and receives from the one as far back. Over Orrery,
/// this all-to-all makes no message of an empty block.
int shift(std::span<const int> out, std::span<int> in, int distance, MPI_Comm comm) {
  const int size = ompi_comm_size(comm);
  const std::vector<int> starts(size);
  const std::vector<MPI_Datatype> types(size, MPI_INT);
  std::vector<int> out_counts(size);
  std::vector<int> in_counts(size);
  out_counts[(ompi_comm_rank(comm) + distance) % size] = static_cast<int>(out.size());
  in_counts[(ompi_comm_rank(comm) + size - distance) % size] = static_cast<int>(in.size());
  return ORRERY_COLLECTIVE(alltoallw, comm, out.data(), out_counts.data(), starts.data(),
                           types.data(), in.data(), in_counts.data(), starts.data(), types.data());
}

std::span<int> as_integers(std::span<Parcel> parcels) {
  return {reinterpret_cast<int*>(parcels.data()), parcels.size_bytes() / sizeof(int)};
}

/// Each arc goes to its ends by steps of powers of two. Those of one namer for one end take the
/// same way, and so keep their order.
int route(std::span<const Arc> arcs, MPI_Comm comm, Arcs& own) {
  const int size = ompi_comm_size(comm);
  const int rank = ompi_comm_rank(comm);
  std::vector<Parcel> held;
  for (const Arc& arc : arcs) {
    held.push_back({arc, rank, arc.destination});
    if (arc.source != arc.destination) held.push_back({arc, rank, arc.source});
  }
  for (int distance = 1; distance < size; distance *= 2) {
    const auto gone = std::ranges::stable_partition(held, [&](const Parcel& parcel) {
      return ((parcel.end + size - rank) % size & distance) == 0;
    });
    std::vector<Parcel> leaving(gone.begin(), gone.end());
    const std::size_t staying = held.size() - leaving.size();
    const int count = static_cast<int>(leaving.size());
    int arriving = 0;
    if (const int error = shift({&count, 1}, {&arriving, 1}, distance, comm)) return error;
    held.resize(staying + arriving);
    if (const int error = shift(as_integers(leaving), as_integers(std::span(held).subspan(staying)),
                                distance, comm))
      return error;
  }
  std::ranges::stable_sort(held, {}, &Parcel::namer);
  for (const Parcel& parcel : held) own.push_back(parcel.arc);
  return OMPI_SUCCESS;
}

/// On Open MPI's own transports, each step of a route would be a message to every member.
int find_neighbours(std::span<const Arc> arcs, MPI_Comm comm, Arcs& own) {
  constexpr int few_members = 64;
  constexpr std::int64_t sparse_degree = 128;
  if (ompi_comm_size(comm) <= few_members) return hand_out(arcs, comm, own);
  const int named = static_cast<int>(arcs.size());
  std::vector<int> counts(ompi_comm_size(comm));
  const int error =
      ORRERY_COLLECTIVE(allgather, comm, &named, 1, MPI_INT, counts.data(), 1, MPI_INT);
  if (error != OMPI_SUCCESS) return error;
  const auto sum_before = [&](int rank) {
    return std::accumulate(counts.begin(), counts.begin() + rank, std::int64_t{0});
  };
  const std::int64_t total = sum_before(ompi_comm_size(comm));
  if (total > sparse_degree * std::ssize(counts))
    return (Messenger::instance != nullptr ? route : hand_out)(arcs, comm, own);
  return pass_round(arcs, sum_before(ompi_comm_rank(comm)), total, comm, own);
}

/// MPI wants a rank at each end of an edge, but Open MPI's check lets MPI_PROC_NULL pass. All
/// members get the error, so that none waits for another.
int check_ends(std::span<const int> sources, std::span<const int> destinations, MPI_Comm comm) {
  const auto is_stranger = [&](int rank) { return ompi_comm_peer_invalid(comm, rank); };
  const bool wrong =
      std::ranges::any_of(sources, is_stranger) || std::ranges::any_of(destinations, is_stranger);
  const int own = wrong ? 1 : 0;
  int any = 0;
  const int error = ORRERY_COLLECTIVE(allreduce, comm, &own, &any, 1, MPI_INT, MPI_MAX);
  return error == OMPI_SUCCESS && any != 0 ? MPI_ERR_RANK : error;
}

/// Open MPI uses `map` only if the communicator has such a topology already. Otherwise even the
/// ranks outside the new one would get a place in it.
int find_place(MPI_Comm comm, bool has_arguments, const char* name, const auto& map) {
  MPI_Comm world = MPI_COMM_WORLD;
  if (ompi_comm_invalid(comm)) return OMPI_ERRHANDLER_INVOKE(world, MPI_ERR_COMM, name);
  if (OMPI_COMM_IS_INTER(comm)) return OMPI_ERRHANDLER_INVOKE(comm, MPI_ERR_COMM, name);
  const int error = has_arguments ? map() : MPI_ERR_ARG;
  return error == MPI_SUCCESS ? error : OMPI_ERRHANDLER_INVOKE(comm, error, name);
}

int map_grid(MPI_Comm comm, int axes, const int* sides, const int* periods, int* rank) {
  return find_place(comm, sides != nullptr && periods != nullptr && rank != nullptr, "MPI_Cart_map",
                    [&] { return mca_topo_base_cart_map(comm, axes, sides, periods, rank); });
}

int map_graph(MPI_Comm comm, int nodes, const int* ends, const int* edges, int* rank) {
  return find_place(comm, nodes > 0 && ends != nullptr && edges != nullptr && rank != nullptr,
                    "MPI_Graph_map",
                    [&] { return mca_topo_base_graph_map(comm, nodes, ends, edges, rank); });
}

template <auto replacement>
constexpr auto instead =
    [](auto /*original*/, auto... arguments) { return replacement(arguments...); };

}  // namespace

int create_distributed(mca_topo_base_module_t* module, MPI_Comm parent, int count,
                       const int* sources, const int* degrees, const int* destinations,
                       const int* weights, opal_info_t* hints, int reorder, MPI_Comm* result) {
  int error =
      check_ends({sources, sources + count},
                 {destinations, destinations + std::reduce(degrees, degrees + count)}, parent);
  if (error != OMPI_SUCCESS) return give_up(module, error, result);
  const bool weighted = weights != MPI_UNWEIGHTED;
  std::vector<Arc> arcs;
  for (int node = 0, edge = 0; node < count; ++node) {
    for (const int end = edge + degrees[node]; edge < end; ++edge)
      arcs.push_back({sources[node], destinations[edge], weighted ? weights[edge] : 0});
  }
  Arcs own;
  error = find_neighbours(arcs, parent, own);
  if (error != OMPI_SUCCESS) return give_up(module, error, result);
  const auto list = [&](int Arc::*own_end, int Arc::*field) {
    std::vector<int> values;
    for (const Arc& arc : own) {
      if (arc.*own_end == parent->c_my_rank) values.push_back(arc.*field);
    }
    return values;
  };
  const std::vector<int> in = list(&Arc::destination, &Arc::source);
  const std::vector<int> out = list(&Arc::source, &Arc::destination);
  return create_adjacent(module, parent, static_cast<int>(in.size()), in.data(),
                         weighted ? list(&Arc::destination, &Arc::weight).data() : MPI_UNWEIGHTED,
                         static_cast<int>(out.size()), out.data(),
                         weighted ? list(&Arc::source, &Arc::weight).data() : MPI_UNWEIGHTED, hints,
                         reorder, result);
}

bool mend_mappings() {
  return wrap_exports({ORRERY_WRAPPER(PMPI_Cart_map, instead<map_grid>),
                       ORRERY_WRAPPER(PMPI_Graph_map, instead<map_graph>)});
}

bool take_over_topologies() {
  return redirect("ompi_comm_enable", reinterpret_cast<void*>(enable)) &&
         redirect("mca_topo_base_dist_graph_create", reinterpret_cast<void*>(create_distributed)) &&
         redirect("mca_topo_base_dist_graph_create_adjacent",
                  reinterpret_cast<void*>(create_adjacent));
}

}  // namespace orrery::mpi::pml
