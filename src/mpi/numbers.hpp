// The numbers of communicators, which Open MPI calls context ids. Each is a place in a table of the
// process, and all members of a communicator must find the same place free.
#pragma once

#include <cstdint>
#include <random>

#include "base/invariant.hpp"
#include "mpi/pml/messenger.hpp"

namespace orrery::mpi {

inline bool is_number(std::uint32_t number) {
  return number < mca_pml.pml_max_contextid;
}

/// Takes any result of `reserve_number`.
inline void release_number(std::uint32_t number) {
  if (!is_number(number)) return;
  opal_pointer_array_set_item(&ompi_mpi_communicators, static_cast<int>(number), nullptr);
}

/// Reserves the first free number from `least` on that suits the new communicator. As in Open MPI,
/// the parent holds the place. The result is no number if none is left.
inline std::uint32_t reserve_number(MPI_Comm made, MPI_Comm parent, std::uint32_t least) {
  pml::Messenger* messenger = pml::Messenger::instance;
  for (const std::uint32_t first = least; is_number(least); ++least) {
    if (messenger != nullptr && (least == first || least % pml::numbers_per_context == 0))
      least = messenger->first_fit_number(made, least);
    if (!is_number(least) || !opal_pointer_array_test_and_set_item(&ompi_mpi_communicators,
                                                                   static_cast<int>(least), parent))
      continue;
    if (messenger == nullptr || !messenger->would_share_collectives(made, least)) break;
    release_number(least);
  }
  return least;
}

/// Where the members go on after they have reserved different numbers. Two makings that have each
/// reserved the other's number would collide again and again, so later retries jump ahead.
class Backoff {
 public:
  /// All members of a making give the same seed, and other makings another.
  explicit Backoff(std::uint64_t seed) : jitter_(seed) {}

  /// The least number to reserve next.
  std::uint32_t after(std::uint32_t highest) {
    constexpr std::uint32_t longest_jump = 32;
    const auto further = static_cast<std::uint32_t>(highest + jitter_() % longest_jump);
    return retries_++ > 0 && is_number(further) ? further : highest;
  }

 private:
  std::minstd_rand jitter_;
  int retries_ = 0;
};

/// For a new intercommunicator, Open MPI duplicates the local one, and holds up the makings of
/// other threads meanwhile. So all members must have come before. A failure shows in the later
/// steps.
inline void await_local_group(MPI_Comm parent) {
  MPI_Comm local = OMPI_COMM_IS_INTER(parent) ? parent->c_local_comm : parent;
  ORRERY_COLLECTIVE(barrier, local);
}

/// Makes a communicator that has no number yet. A `copy` gets the parent's attributes and topology.
inline int make_unnumbered(MPI_Comm* made, MPI_Comm parent, MPI_Group local, MPI_Group remote,
                           bool copy) {
  if (remote != nullptr) await_local_group(parent);
  opal_hash_table_t* attributes = copy ? parent->c_keyhash : nullptr;
#if OMPI_MAJOR_VERSION < 5
  return ompi_comm_set(made, parent, 0, nullptr, 0, nullptr, attributes, parent->error_handler,
                       copy, local, remote);
#else
  return ompi_comm_set(made, parent, 0, nullptr, 0, nullptr, attributes, parent->error_handler,
                       local, remote, copy ? OMPI_COMM_SET_FLAG_COPY_TOPOLOGY : 0);
#endif
}

/// This leaves the table as it is.
inline void store_number(MPI_Comm comm, std::uint32_t number) {
#if OMPI_MAJOR_VERSION < 5
  comm->c_contextid = number;
#else
  comm->c_index = number;
  comm->c_contextid = {.cid_base = 0, .cid_sub = {.u64 = number}};
  comm->c_flags |= OMPI_COMM_GLOBAL_INDEX;
#endif
}

inline void assign_number(MPI_Comm made, std::uint32_t reserved) {
  ORRERY_INVARIANT(is_number(reserved));
  store_number(made, reserved);
  opal_pointer_array_set_item(&ompi_mpi_communicators, static_cast<int>(reserved), made);
}

/// For a new intercommunicator. MPI_Finalize frees what is left by number, and Open MPI makes up
/// for that in this way.
inline void keep_until_finalize(MPI_Comm made, MPI_Comm parent) {
  if (!OMPI_COMM_CID_IS_LOWER(made, parent)) return;
  OMPI_COMM_SET_EXTRA_RETAIN(made);
  OBJ_RETAIN(made);
}

}  // namespace orrery::mpi
