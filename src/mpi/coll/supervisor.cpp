#include "mpi/coll/supervisor.hpp"

#include <algorithm>
#include <string_view>

#include "mpi/completion.hpp"
#include "mpi/pml/communicator.hpp"

namespace orrery::mpi::coll {
namespace {

Rank own_rank() {
  return Rank{ompi_comm_rank(MPI_COMM_WORLD)};
}

void note(const Notice& notice, Rank member, Standing& standing) {
  standing.has_skipped_request |= notice.is_blocking == 0;
  switch (notice.kind) {
    case Notice::Kind::skip:
      standing.skipped_calls.note(notice.skip, member, standing.size());
      break;
    case Notice::Kind::roll_call:
      standing.roll_calls.emplace(notice.skip.ordinal, notice.skip.entered);
      break;
    case Notice::Kind::absence: standing.has_own_difference = true; break;
    case Notice::Kind::difference: standing.has_differed = true; break;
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
  standing.seat = seat;
  standing.identity = seat + instance->generations_.next(seat);
  instance->standings_[standing.identity] = &standing;
  while (const auto early = instance->early_notices_.extract(standing.identity)) {
    const auto& [notice, member] = early.mapped();
    note(notice, member, standing);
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
    mca_pml.pml_isend = instance->transport_.pml_isend;
    mca_pml.pml_send = instance->transport_.pml_send;
  }
  delete std::exchange(instance, nullptr);
}

void Supervisor::start() {
  transport_ = mca_pml;
  if (!ompi_mpi_thread_multiple) {
    mca_pml.pml_irecv = make_receive<&Transport::pml_irecv>;
    mca_pml.pml_irecv_init = make_receive<&Transport::pml_irecv_init>;
    mca_pml.pml_recv = receive;
    mca_pml.pml_isend = begin_send;
    mca_pml.pml_send = send;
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
void Supervisor::skip(MPI_Comm comm, bool is_landmark, bool is_blocking,
                      std::optional<std::uint64_t> calls) {
  Held held(lock_);
  const auto found =
      std::ranges::find(standings_, comm, [](auto entry) { return entry.second->comm; });
  if (found == standings_.end() || found->second->is_broken) return;
  Standing& standing = *found->second;
  if (calls && *calls != standing.skipped_calls.calls()) return;
  const Notice notice{Notice::Kind::skip, is_blocking ? 1U : 0U, standing.seat,
                      standing.skipped_calls.make_own(standing.identity, is_landmark)};
  note(notice, own_rank(), standing);
  tell(pml::members_of(comm), notice, held);
  judge(standing, held);
}

bool Supervisor::is_in_doubt(MPI_Comm comm) {
  const Held held(lock_);
  const Standing& standing = Module::of(comm).standing;
  return !standing.is_broken && standing.skipped_calls.is_in_doubt();
}

void Supervisor::count(MPI_Comm comm, bool is_empty) {
  const Held held(lock_);
  Standing& standing = Module::of(comm).standing;
  ++standing.counted_calls;
  standing.is_empty = is_empty;
}

/// By dissemination. The first round goes round the ring, so if the call is empty at only some
/// members, one of the others hears of it.
bool Supervisor::call_roll(MPI_Comm comm) {
  Standing& standing = Module::of(comm).standing;
  const int size = ompi_comm_size(comm);
  for (int distance = 1; distance < size && !standing.is_broken; distance *= 2) {
    const int next = (ompi_comm_rank(comm) + distance) % size;
    const auto next_in_world =
        static_cast<int>(ompi_group_get_proc_name(comm->c_local_group, next).vpid);
    const pml::Skip round{standing.identity, standing.counted_calls,
                          static_cast<std::uint64_t>(distance)};
    const Notice notice{.kind = Notice::Kind::roll_call, .seat = standing.seat, .skip = round};
    if (transport_.pml_send(&notice, sizeof(notice), MPI_BYTE, next_in_world, notice_tag,
                            MCA_PML_BASE_SEND_STANDARD, MPI_COMM_WORLD) != OMPI_SUCCESS) {
      return false;
    }
    for (; !standing.is_broken; opal_progress()) {
      progress();
      const Held held(lock_);
      if (standing.roll_calls.erase({round.ordinal, round.entered}) != 0) break;
    }
  }
  return !standing.is_broken;
}

void Supervisor::note_difference(MPI_Comm comm, bool is_blocking) {
  Held held(lock_);
  Standing& standing = Module::of(comm).standing;
  standing.has_own_difference = true;
  standing.has_skipped_request |= !is_blocking;
  judge(standing, held);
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

/// A member whose receive has been cancelled goes on with the algorithm. What it would send from
/// then on is wrong, and the receiver may not have heard of the failure yet.
int Supervisor::begin_send(const void* buffer, std::size_t count, MPI_Datatype type, int to,
                           int tag, mca_pml_base_send_mode_t mode, MPI_Comm comm,
                           MPI_Request* request) {
  if (!instance->is_void(tag, comm))
    return instance->transport_.pml_isend(buffer, count, type, to, tag, mode, comm, request);
  *request = &ompi_request_empty;
  return OMPI_SUCCESS;
}

int Supervisor::send(const void* buffer, std::size_t count, MPI_Datatype type, int to, int tag,
                     mca_pml_base_send_mode_t mode, MPI_Comm comm) {
  if (instance->is_void(tag, comm)) return OMPI_SUCCESS;
  return instance->transport_.pml_send(buffer, count, type, to, tag, mode, comm);
}

bool Supervisor::is_void(int tag, MPI_Comm comm) const {
  return pml::is_stamped(tag) && std::ranges::count(broken_, comm) != 0;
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
        is_void(details.req_tag, details.req_comm)) {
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

void Supervisor::tell(std::span<const Rank> members, const Notice& notice, Held& held) {
  held.unlock();
  outbox_.post(members, notice);
  outbox_.flush();
  held.lock();
}

void Supervisor::take(const Notice& notice, Rank member, Held& held) {
  const std::uint64_t identity = notice.skip.communicator;
  if (const auto found = standings_.find(identity); found != standings_.end()) {
    note(notice, member, *found->second);
    return judge(*found->second, held);
  }
  const bool is_to_come =
      static_cast<std::uint16_t>(identity - notice.seat) == generations_.peek(notice.seat);
  if (is_to_come) {
    early_notices_.emplace(identity, std::pair(notice, member));
  } else if (notice.kind == Notice::Kind::roll_call) {
    tell({&member, 1}, {Notice::Kind::absence, 1, notice.seat, notice.skip}, held);
  }
}

void Supervisor::judge(Standing& standing, Held& held) {
  const bool counts_differ = standing.has_own_difference || standing.has_missed_roll_call();
  if (standing.is_broken ||
      (!counts_differ && !standing.has_differed && standing.skipped_calls.deserter() == no_rank)) {
    return;
  }
  MPI_Comm comm = standing.comm;
  const char* reason = counts_differ ? "the members' counts differ in a collective"
                                     : "a collective call was refused at only some members";
  if (standing.has_skipped_request || ompi_mpi_thread_multiple || OMPI_COMM_IS_INTER(comm)) {
    opal_output(0, "orrery: %s, and on Open MPI's own transports the job can't go on", reason);
    ompi_mpi_abort(MPI_COMM_WORLD, MPI_ERR_OTHER);
  }
  if (counts_differ) opal_output(0, "orrery: %s", reason);
  standing.is_broken = true;
  // Its number is never used again, so no later communicator gets what is left of its messages.
  OBJ_RETAIN(comm);
  broken_.push_back(comm);
  if (standing.has_differed) return;
  tell(pml::members_of(comm),
       {Notice::Kind::difference, 1, standing.seat, {standing.identity, 0, 0}}, held);
}

}  // namespace orrery::mpi::coll
