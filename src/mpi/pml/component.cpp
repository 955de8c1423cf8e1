// The messaging component as Open MPI sees it: its start, its end, and its table of calls.
#include <cstdio>
#include <cstring>

#include "mpi/interposition.hpp"
#include "mpi/modex.hpp"
#include "mpi/pml/attached_buffer.hpp"
#include "mpi/pml/calls.hpp"
#include "mpi/pml/component.hpp"
#include "mpi/pml/messenger.hpp"
#include "mpi/pml/reports.hpp"
#include "mpi/pml/topologies.hpp"
#include "mpi/pml/waits.hpp"
#include "mpi/version.hpp"

namespace orrery::mpi::pml {
namespace {

constexpr const char* address_key = "orrery.pml.address";
/// As many as Open MPI's own component allows.
constexpr std::uint32_t communicator_limit = 65535;

int complain(const std::string& text) {
  std::fprintf(stderr, "orrery: %s\n", text.c_str());
  return OMPI_ERROR;
}

/// This comes once, after the ranks have exchanged their addresses.
int enable(bool /*enabled*/) {
  const auto bytes = look_up_all(address_key, sizeof(Address));
  if (!bytes)
    return complain("rank " + std::to_string(bytes.error()) + " does not run MPI over Orrery");
  std::vector<Address> addresses(world_size());
  std::memcpy(addresses.data(), bytes->data(), addresses.size() * sizeof(Address));
  if (const auto met = Messenger::instance->meet(addresses); !met) {
    return complain(met.error().message());
  }
  if (!take_over_creation() || !take_over_topologies() || !take_over_waits() ||
      !replace_final_fence()) {
    return complain(
        "MPI over Orrery must redirect some of Open MPI's functions. That needs its component "
        "'patcher', and a system that lets a process change its own code");
  }
  watch_reports();
  watch_attached_buffer();
  return OMPI_SUCCESS;
}

int add_processes(ompi_proc_t** processes, std::size_t count) {
  for (const ompi_proc_t* process : std::span(processes, count)) {
    if (process->super.proc_name.jobid == OMPI_PROC_MY_NAME->jobid) continue;
    return complain("MPI over Orrery can't connect to the processes of another job");
  }
  return OMPI_SUCCESS;
}

int add_communicator(MPI_Comm comm) {
  return Messenger::instance->add(comm) ? OMPI_SUCCESS : OMPI_ERROR;
}

int remove_communicator(MPI_Comm comm) {
  if (Messenger::instance != nullptr) Messenger::instance->remove(comm);
  return OMPI_SUCCESS;
}

int progress() {
  if (Messenger::instance == nullptr) return 0;
  advance_farewell();
  if (OMPI_MAJOR_VERSION >= 5) free_numbering_turn(Messenger::instance->failures());
  return Messenger::instance->progress();
}

mca_pml_base_module_t module{.pml_add_procs = add_processes,
                             .pml_del_procs = nothing,
                             .pml_enable = enable,
                             .pml_progress = progress,
                             .pml_add_comm = add_communicator,
                             .pml_del_comm = remove_communicator,
                             .pml_irecv_init = make_receive,
                             .pml_irecv = begin_receive,
                             .pml_recv = receive,
                             .pml_isend_init = make_send,
                             .pml_isend = begin_send,
                             .pml_send = send,
                             .pml_iprobe = try_to_probe,
                             .pml_probe = probe,
                             .pml_start = start,
                             .pml_improbe = try_to_claim,
                             .pml_mprobe = claim,
                             .pml_imrecv = begin_claimed,
                             .pml_mrecv = receive_claimed,
                             .pml_dump = nothing,
                             .pml_max_contextid = communicator_limit,
                             .pml_max_tag = INT32_MAX};

mca_pml_base_module_t* initialize(int* priority, bool /*progress_threads*/, bool /*threads*/) {
  auto endpoint = Endpoint::open();
  if (!endpoint) {
    complain(endpoint.error().message());
    return nullptr;
  }
  if (!publish(address_key, endpoint->address().bytes)) return nullptr;
  Messenger::instance = new Messenger(std::move(*endpoint));
  // It is to be chosen only by name.
  *priority = 0;
  return &module;
}

/// The endpoint leaves here, after the small sends that it still holds have been delivered.
int finalize() {
  end_redirections();
  end_interpositions();
  give_back_waits();
  delete std::exchange(Messenger::instance, nullptr);
  return restore_final_fence();
}

}  // namespace
}  // namespace orrery::mpi::pml

extern "C" {
[[gnu::visibility("default")]] mca_pml_base_component_t mca_pml_orrery_component{
    .pmlm_version = {ORRERY_PML_INTERFACE, .mca_component_name = "orrery",
                     .mca_register_component_params = orrery::mpi::require_own_version},
    .pmlm_init = orrery::mpi::pml::initialize,
    .pmlm_finalize = orrery::mpi::pml::finalize};
}
