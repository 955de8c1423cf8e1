// The search for a new communicator's number, in place of Open MPI's. That lets only one making at
// a time look, which takes its turn before the other members have come. So the threads of two ranks
// can wait for each other. This search takes no turn.
#include "mpi/hook/repairs.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <optional>
#include <tuple>

#include "mpi/interposition.hpp"
#include "mpi/numbers.hpp"

namespace orrery::mpi::hook {
namespace {

/// A number, that number negated, and a seed. All members learn the maximum of each.
using Proposal = std::array<int, 3>;

/// That of this thread's MPI_Intercomm_create, which keeps it apart from those of other threads.
thread_local int leaders_tag = 0;

/// A step of that call that has the tag as its fifth argument.
template <auto step, typename... Arguments>
std::invoke_result_t<decltype(step), Arguments...> note_tag(Arguments... arguments) {
  leaders_tag = std::get<4>(std::tuple(arguments...));
  return step(arguments...);
}

template <auto step>
bool watch_tag_of(const char* name) {
  const decltype(step) wrapper = note_tag<step>;
  return interpose(within_libmpi(), name, reinterpret_cast<void*>(wrapper)) != nullptr;
}

void merge(Proposal& own, const Proposal& heard) {
  std::ranges::transform(own, heard, own.begin(), std::ranges::max);
}

int allreduce(Proposal& proposal, MPI_Comm comm) {
  Proposal heard{};
  const int error = ORRERY_COLLECTIVE(allreduce, comm, proposal.data(), heard.data(),
                                      std::ssize(heard), MPI_INT, MPI_MAX);
  merge(proposal, heard);
  return error;
}

/// A send of so few bytes doesn't wait for its receive.
int trade(Proposal& proposal, int to, int from, int tag, MPI_Comm comm) {
  Proposal heard{};
  int error = mca_pml.pml_send(proposal.data(), proposal.size(), MPI_INT, to, tag,
                               MCA_PML_BASE_SEND_STANDARD, comm);
  if (error == OMPI_SUCCESS)
    error =
        mca_pml.pml_recv(heard.data(), heard.size(), MPI_INT, from, tag, comm, MPI_STATUS_IGNORE);
  merge(proposal, heard);
  return error;
}

int compare_between_groups(Proposal& proposal, MPI_Comm parent) {
  const int error = allreduce(proposal, parent->c_local_comm);
  return error != OMPI_SUCCESS ? error : allreduce(proposal, parent);
}

int compare_through_leaders(Proposal& proposal, MPI_Comm local, int leader, MPI_Comm bridge,
                            int other_leader) {
  int error = allreduce(proposal, local);
  if (error == OMPI_SUCCESS && ompi_comm_rank(local) == leader)
    error = trade(proposal, other_leader, other_leader, leaders_tag, bridge);
  if (error != OMPI_SUCCESS) return error;
  return ORRERY_COLLECTIVE(bcast, local, proposal.data(), std::ssize(proposal), MPI_INT, leader);
}

/// By dissemination, which suits a maximum since a value may count twice.
int compare_within_group(Proposal& proposal, MPI_Comm parent, MPI_Group group, int tag) {
  const int size = ompi_group_size(group);
  const int self = ompi_group_rank(group);
  int error = OMPI_SUCCESS;
  for (int distance = 1; distance < size && error == OMPI_SUCCESS; distance *= 2) {
    const std::array in_group{(self + distance) % size, (self + size - distance) % size};
    std::array<int, 2> peers{};
    ompi_group_translate_ranks(group, 2, in_group.data(), parent->c_local_group, peers.data());
    error = trade(proposal, peers[0], peers[1], tag, parent);
  }
  return error;
}

/// A rank that is no member of the new communicator agrees to any number, and takes one of its own.
int search(MPI_Comm made, MPI_Comm parent, const auto& compare) {
  static std::atomic<std::uint16_t> searches = 0;
  const int seed = ++searches;
  const bool is_member = ompi_group_rank(made->c_local_group) != MPI_UNDEFINED;
  std::optional<Backoff> backoff;
  for (std::uint32_t least = ompi_mpi_communicators.lowest_free;;) {
    const auto own = static_cast<int>(reserve_number(made, parent, least));
    Proposal all =
        is_member || !is_number(own) ? Proposal{own, -own, seed} : Proposal{0, -INT_MAX, seed};
    const int error = compare(all);
    const int highest = all[0];
    if (error == OMPI_SUCCESS && is_number(highest) && highest <= -all[1]) {
      assign_number(made, own);
      return OMPI_SUCCESS;
    }
    release_number(own);
    if (error != OMPI_SUCCESS) return error;
    if (!is_number(highest)) return OMPI_ERR_OUT_OF_RESOURCE;
    if (!backoff) backoff.emplace(all[2]);
    least = backoff->after(highest);
  }
}

int integer_at(const void* argument) {
  return *static_cast<const int*>(argument);
}

/// There Open MPI's leaders meet with one fixed tag, so a thread may go on at another's word,
/// before the other group has the communicator.
int activate(MPI_Comm* made, MPI_Comm parent, MPI_Comm bridge, const void* first,
             const void* second, bool sends_first, int mode) {
  const int error = ompi_comm_activate(made, parent, bridge, first, second, sends_first, mode);
  if (error != OMPI_SUCCESS || mode != OMPI_COMM_CID_INTRA_BRIDGE) return error;
  Proposal nothing{};
  return compare_through_leaders(nothing, parent, integer_at(first), bridge, integer_at(second));
}

}  // namespace

int find_number(MPI_Comm made, MPI_Comm parent, MPI_Comm bridge, const void* first,
                const void* second, bool sends_first, int mode) {
  // A communicator without a parent, or with another job, is refused.
  switch (parent != nullptr ? mode : 0) {
    case OMPI_COMM_CID_INTRA:
      return search(made, parent, [&](Proposal& own) { return allreduce(own, parent); });
    case OMPI_COMM_CID_INTER:
      return search(made, parent,
                    [&](Proposal& own) { return compare_between_groups(own, parent); });
    case OMPI_COMM_CID_INTRA_BRIDGE:
      return search(made, parent, [&](Proposal& own) {
        return compare_through_leaders(own, parent, integer_at(first), bridge, integer_at(second));
      });
    case OMPI_COMM_CID_GROUP:
      return search(made, parent, [&](Proposal& own) {
        return compare_within_group(own, parent, made->c_local_group, integer_at(first));
      });
    default: return ompi_comm_nextcid(made, parent, bridge, first, second, sends_first, mode);
  }
}

bool mend_numbering() {
#if OMPI_MAJOR_VERSION < 5
  const bool sees_tags = watch_tag_of<ompi_comm_get_rprocs>("ompi_comm_get_rprocs");
#else
  const bool sees_tags = watch_tag_of<ompi_intercomm_create>("ompi_intercomm_create");
#endif
  return sees_tags &&
         interpose(within_libmpi(), "ompi_comm_activate", reinterpret_cast<void*>(activate)) !=
             nullptr &&
         interpose(within_libmpi(), "ompi_comm_nextcid", reinterpret_cast<void*>(find_number)) !=
             nullptr;
}

}  // namespace orrery::mpi::hook
