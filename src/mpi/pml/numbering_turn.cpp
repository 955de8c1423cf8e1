// Open MPI lets one making of a communicator at a time look for a number. In version 5, a making
// that fails amid that search keeps its turn, and later ones would wait for it for ever.
#include "mpi/pml/component.hpp"

#include <atomic>
#include <mutex>

#include "mpi/completion.hpp"

namespace orrery::mpi::pml {
namespace {

/// A communicator whose search goes before all others, reserves nothing and fails at its start.
/// After that kind of failure Open MPI does free the turn.
struct Doomed {
  Doomed() {
    collectives.coll_iallreduce = [](auto...) -> int { return OMPI_ERROR; };
    comm.c_coll = &collectives;
    comm.c_local_group = comm.c_remote_group = MPI_GROUP_EMPTY;
  }

  mca_coll_base_comm_coll_t collectives{};
  ompi_communicator_t comm{};
};

std::atomic<std::uint64_t> failures_at_last_search = 0;

}  // namespace

void free_numbering_turn(std::uint64_t failures) {
  if (failures == failures_at_last_search.load(std::memory_order_relaxed)) return;
  static std::mutex mutex;
  static Doomed doomed;
  static MPI_Request search = nullptr;
  const std::scoped_lock held(mutex);
  if (search != nullptr) {
    if (!has_ended(search)) return;
    ompi_request_free(&search);
  }
  search = nullptr;
  if (ompi_comm_nextcid_nb(&doomed.comm, &doomed.comm, nullptr, nullptr, nullptr, false,
                           OMPI_COMM_CID_INTRA, &search) == OMPI_SUCCESS) {
    failures_at_last_search = failures;
  }
}

}  // namespace orrery::mpi::pml
