// Open MPI's linear gathers end at the first part that is too long. The later ranks then wait for
// ever, or their parts are left for the next gather. These take every part, and then fail.
#include "mpi/coll/component.hpp"
#include "mpi/version.hpp"

#include "mpi/coll/block.hpp"
#include "mpi/coll/schedule.hpp"
#include "mpi/pml/messenger.hpp"

namespace orrery::mpi {
namespace {

constexpr int tag = MCA_COLL_BASE_TAG_GATHER;

template <bool root_asks>
int give_part(const void* part, int count, MPI_Datatype type, int root, MPI_Comm comm) {
  // The root has to keep the parts of a rank that runs ahead, so that waits for it now and then.
  constexpr unsigned longest_lead = 128;
  thread_local unsigned given = 0;
  const bool waits = !root_asks && ++given % longest_lead == 0;
  if constexpr (root_asks) {
    const int error = mca_pml.pml_recv(nullptr, 0, MPI_BYTE, root, tag, comm, MPI_STATUS_IGNORE);
    if (error != OMPI_SUCCESS) return error;
  }
  const auto mode = waits ? MCA_PML_BASE_SEND_SYNCHRONOUS : MCA_PML_BASE_SEND_STANDARD;
  return mca_pml.pml_send(part, count, type, root, tag, mode, comm);
}

/// If the root asks for each part, no rank runs ahead of it.
template <bool root_asks>
int gather(const void* part, int part_count, MPI_Datatype part_type, void* all, int count,
           MPI_Datatype type, int root, MPI_Comm comm, mca_coll_base_module_t* /*module*/) {
  if (ompi_comm_rank(comm) != root)
    return give_part<root_asks>(part, part_count, part_type, root, comm);
  const coll::Layout blocks(all, count, type);
  coll::Schedule schedule(comm, coll::Mode::blocking);
  for (int rank = 0; rank < ompi_comm_size(comm); ++rank) {
    if (rank == root) continue;
    schedule.receive(blocks[rank], rank, {comm, tag});
    if (!root_asks) continue;
    schedule.send({}, rank, {comm, tag});
    schedule.wait();
  }
  if (part != MPI_IN_PLACE) schedule.copy(coll::Block(part, part_count, part_type), blocks[root]);
  return schedule.finish();
}

mca_coll_base_module_gather_fn_t read_choice() {
  // Only Orrery limits what the root keeps of the ranks that run ahead.
  if (pml::Messenger::instance != nullptr) return gather<false>;
  if (!has_setting("OMPI_MCA_coll_tuned_use_dynamic_rules", "1")) return nullptr;
  if (has_setting("OMPI_MCA_coll_tuned_gather_algorithm", "linear_sync")) return gather<true>;
  if (has_setting("OMPI_MCA_coll_tuned_gather_algorithm", "basic_linear")) return gather<false>;
  return nullptr;
}

}  // namespace

void mend_gather(MPI_Comm comm) {
  // It is read once, as a rank may change its environment later.
  static const auto chosen = read_choice();
  if (chosen != nullptr && OMPI_COMM_IS_INTRA(comm)) comm->c_coll->coll_gather = chosen;
}

}  // namespace orrery::mpi
