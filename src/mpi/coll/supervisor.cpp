#include "mpi/coll/supervisor.hpp"

// These need the configuration that the header above has brought in.
#include <ompi/mca/pml/base/base.h>
#include <ompi/mca/pml/base/pml_base_request.h>
#include <ompi/runtime/mpiruntime.h>

#include <algorithm>
#include <string_view>

#include "mpi/completion.hpp"
#include "mpi/pml/communicator.hpp"

namespace orrery::mpi::coll {
namespace {

/// On MPI_COMM_WORLD. None of Open MPI's messages has it.
constexpr int notice_tag = -6;

Rank own_rank() {
  return Rank{ompi_comm_rank(MPI_COMM_WORLD)};
}

void tell(const std::vector<Rank>& members, const auto& notice) {
  for (const Rank member : members) {
    if (member == own_rank() || member == no_rank) continue;
    mca_pml.pml_send(&notice, sizeof(notice), MPI_BYTE, member.value, notice_tag,
                     MCA_PML_BASE_SEND_STANDARD, MPI_COMM_WORLD);
  }
}

}  // namespace

void Supervisor::add(MPI_Comm comm, Module& module) {
  const std::string_view transport =
      mca_pml_base_selected_component.pmlm_version.mca_component_name;
  if (comm == MPI_COMM_WORLD && transport == "ob1") instance = new Supervisor;
  if (instance == nullptr) return;
  const std::uint64_t seat = pml::hash_of(pml::members_of(comm), ompi_comm_get_cid(comm));
  const Held held(instance->lock_);
  Standing& standing = module.standing;
  standing.comm = comm;
  standing.identity = seat + instance->generations_.next(seat);
  instance->standings_[standing.identity] = &standing;
  while (const auto early = instance->early_notices_.extract(standing.identity)) {
    const auto& [notice, member] = early.mapped();
    standing.has_skipped_request |= notice.is_blocking == 0;
    if (notice.skip.ordinal != 0) standing.skipped_calls.note(notice.skip, member, standing.size());
  }
}

void Supervisor::remove(const Module& module) {
  if (instance == nullptr || module.standing.comm == nullptr) return;
  if (module.standing.comm != MPI_COMM_WORLD) {
    const Held held(instance->lock_);
    instance->standings_.erase(module.standing.identity);
    return;
  }
  if (instance->listening_ != nullptr) {
    opal_progress_unregister(progress);
    ompi_request_cancel(instance->listening_);
    ompi_request_free(&instance->listening_);
    mca_pml.pml_irecv = instance->transport_.pml_irecv;
    mca_pml.pml_irecv_init = instance->transport_.pml_irecv_init;
    mca_pml.pml_recv = instance->transport_.pml_recv;
  }
  delete std::exchange(instance, nullptr);
}

void Supervisor::start() {
  transport_ = mca_pml;
  if (!ompi_mpi_thread_multiple) {
    mca_pml.pml_irecv = make_receive<&Transport::pml_irecv>;
    mca_pml.pml_irecv_init = make_receive<&Transport::pml_irecv_init>;
    mca_pml.pml_recv = receive;
  }
  listen();
  opal_progress_register_lp(progress);
}

bool Supervisor::enter(MPI_Comm comm, bool may_wait, bool is_landmark) {
  Standing& standing = Module::of(comm).standing;
  for (; !standing.is_broken; opal_progress()) {
    Held held(lock_);
    if (may_wait && standing.skipped_calls.is_in_doubt()) continue;
    standing.skipped_calls.note_entry(is_landmark);
    judge(standing, held);
    break;
  }
  if (standing.is_broken) return false;
  if (may_wait && !ompi_mpi_thread_multiple) ++depth_;
  return true;
}

bool Supervisor::leave(MPI_Comm comm) {
  if (!ompi_mpi_thread_multiple && --depth_ == 0) receives_.clear();
  return !Module::of(comm).standing.is_broken;
}

/// The argument that was refused may be the communicator.
void Supervisor::skip(MPI_Comm comm, bool is_landmark, bool is_blocking) {
  Held held(lock_);
  const auto found =
      std::ranges::find(standings_, comm, [](auto entry) { return entry.second->comm; });
  if (found == standings_.end() || found->second->is_broken) return;
  const Notice notice{found->second->skipped_calls.make_own(found->first, is_landmark),
                      is_blocking ? 1U : 0U};
  held.unlock();
  tell(pml::members_of(comm), notice);
  held.lock();
  take(notice, own_rank(), held);
}

int Supervisor::progress() {
  if (instance->is_in_progress_.test_and_set(std::memory_order_acquire)) return 0;
  instance->take_notices();
  if (!instance->broken_.empty()) {
    instance->cancel_receives();
    instance->drop_messages();
  }
  instance->is_in_progress_.clear(std::memory_order_release);
  return 0;
}

template <auto entry>
int Supervisor::make_receive(void* buffer, std::size_t count, MPI_Datatype type, int from, int tag,
                             MPI_Comm comm, MPI_Request* request) {
  const int error = (instance->transport_.*entry)(buffer, count, type, from, tag, comm, request);
  if (error != OMPI_SUCCESS || !pml::is_stamped(tag) || instance->depth_ == 0) return error;
  instance->receives_.push_back(*request);
  return error;
}

int Supervisor::receive(void* buffer, std::size_t count, MPI_Datatype type, int from, int tag,
                        MPI_Comm comm, MPI_Status* status) {
  if (!pml::is_stamped(tag))
    return instance->transport_.pml_recv(buffer, count, type, from, tag, comm, status);
  MPI_Request request = nullptr;
  if (const int error = mca_pml.pml_irecv(buffer, count, type, from, tag, comm, &request))
    return error;
  const int error = ompi_request_wait(&request, status);
  if (error != OMPI_SUCCESS) ompi_request_free(&request);
  return error;
}

void Supervisor::listen() {
  transport_.pml_irecv(&incoming_, sizeof(incoming_), MPI_BYTE, MPI_ANY_SOURCE, notice_tag,
                       MPI_COMM_WORLD, &listening_);
}

void Supervisor::take_notices() {
  while (has_ended(listening_)) {
    const Notice notice = incoming_;
    const Rank member{listening_->req_status.MPI_SOURCE};
    ompi_request_free(&listening_);
    listen();
    Held held(lock_);
    take(notice, member, held);
  }
}

void Supervisor::cancel_receives() {
  for (MPI_Request request : receives_) {
    const auto& details = *reinterpret_cast<const mca_pml_base_request_t*>(request);
    if (request->req_state == OMPI_REQUEST_ACTIVE && !has_ended(request) &&
        pml::is_stamped(details.req_tag) && std::ranges::count(broken_, details.req_comm) != 0) {
      ompi_request_cancel(request);
    }
  }
}

/// A receive without room takes a message of any length.
void Supervisor::drop_messages() {
  for (MPI_Comm comm : broken_) {
    for (int tag = MCA_COLL_BASE_TAG_ALLGATHER; pml::is_stamped(tag); --tag) {
      int found = 0;
      MPI_Status status{};
      MPI_Request request = nullptr;
      transport_.pml_iprobe(MPI_ANY_SOURCE, tag, comm, &found, &status);
      if (found != 0 && transport_.pml_irecv(nullptr, 0, MPI_BYTE, status.MPI_SOURCE, tag, comm,
                                             &request) == OMPI_SUCCESS)
        ompi_request_free(&request);
    }
  }
}

void Supervisor::take(const Notice& notice, Rank member, Held& held) {
  const auto found = standings_.find(notice.skip.communicator);
  if (found == standings_.end()) {
    early_notices_.emplace(notice.skip.communicator, std::pair(notice, member));
    return;
  }
  Standing& standing = *found->second;
  standing.has_skipped_request |= notice.is_blocking == 0;
  standing.has_differed |= notice.skip.ordinal == 0;
  if (!standing.has_differed) standing.skipped_calls.note(notice.skip, member, standing.size());
  judge(standing, held);
}

void Supervisor::judge(Standing& standing, Held& held) {
  if (standing.is_broken ||
      (!standing.has_differed && standing.skipped_calls.deserter() == no_rank))
    return;
  MPI_Comm comm = standing.comm;
  if (standing.has_skipped_request || ompi_mpi_thread_multiple || OMPI_COMM_IS_INTER(comm)) {
    opal_output(0,
                "orrery: a collective call was refused at only some members, and on Open MPI's own "
                "transports the job can't go on");
    ompi_mpi_abort(MPI_COMM_WORLD, MPI_ERR_OTHER);
  }
  standing.is_broken = true;
  // Its number is never used again, so no later communicator gets what is left of its messages.
  OBJ_RETAIN(comm);
  broken_.push_back(comm);
  if (standing.has_differed) return;
  const Notice notice{{standing.identity, 0, 0}, 1};
  held.unlock();
  tell(pml::members_of(comm), notice);
}

}  // namespace orrery::mpi::coll
