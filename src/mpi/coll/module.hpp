// What the component keeps for each communicator.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <set>
#include <tuple>
#include <type_traits>

#include "mpi/open_mpi.hpp"
#include "mpi/pml/skipped_calls.hpp"

namespace orrery::mpi::coll {

using Table = mca_coll_base_comm_coll_t;

/// For the Supervisor, under its lock.
struct Standing {
  [[nodiscard]] std::size_t size() const {
    return ompi_comm_size(comm) + ompi_comm_remote_size(comm);
  }

  /// A roll call takes all its notices before it ends, so one that is left is for a call that had
  /// something to move here.
  [[nodiscard]] bool has_missed_roll_call() const {
    return !roll_calls.empty() && roll_calls.begin()->first <= counted_calls - (is_empty ? 1 : 0);
  }

  MPI_Comm comm = nullptr;
  std::uint64_t seat = 0;      ///< A hash of its number and its members.
  std::uint64_t identity = 0;  ///< The same at every member.
  pml::SkippedCalls skipped_calls;
  /// The program's calls that become a roll call if they are empty, and whether the latest is.
  std::uint64_t counted_calls = 0;
  bool is_empty = false;
  /// The call and the round of each notice that no roll call has taken yet.
  std::set<std::pair<std::uint64_t, std::uint64_t>> roll_calls;
  bool has_skipped_request = false;  ///< Whether a call that doesn't block has failed at a member.
  bool has_own_difference = false;   ///< This member knows that the members' counts differ.
  bool has_differed = false;         ///< By another member's word.
  std::atomic<bool> is_broken = false;
};

struct Module : mca_coll_base_module_t {
  /// Open MPI releases it with the communicator.
  static Module* make();
  static bool is_in(MPI_Comm comm);
  /// Open MPI keeps a module beside each collective, and MPI_Ialltoall is always Orrery's.
  static Module& of(MPI_Comm comm) {
    return *static_cast<Module*>(comm->c_coll->coll_ialltoall_module);
  }

  /// The collectives that Open MPI has chosen.
  Table inherited;
  /// Over Orrery, the mended ones that are made of messages. They get the calls that aren't routed
  /// to Orrery's collectives.
  Table of_messages;
  /// The mended ones, around which the checks for losses are put.
  Table unchecked;
  /// How many tags have been reserved, for each root that `Schedule::reserve_channel` was given.
  std::map<int, std::uint32_t> reserved_tags;
  Standing standing;
  /// How often Open MPI has asked for a collective. It does so from its progress loop too.
  std::atomic<std::uint64_t> entries = 0;
};

/// Keeps the communicator of one of Open MPI's requests until the request is freed. MPI lets the
/// program free the communicator first, and Open MPI's next step would then crash.
void keep_communicator(MPI_Request request);

/// Passes a call on to the collective that Open MPI had chosen for the communicator.
template <auto entry, typename... Arguments>
int call_inherited(Arguments... arguments) {
  const std::tuple all(arguments...);
  const int error = (Module::of(std::get<MPI_Comm>(all)).inherited.*entry)(arguments...);
  if constexpr ((std::is_same_v<Arguments, MPI_Request*> || ...)) {
    if (error == MPI_SUCCESS) keep_communicator(*std::get<MPI_Request*>(all));
  }
  return error;
}

}  // namespace orrery::mpi::coll
