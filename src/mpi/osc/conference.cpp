#include "mpi/osc/conference.hpp"

#include <algorithm>
#include <bit>
#include <list>

#include "mpi/osc/roster.hpp"

namespace orrery::mpi::osc {
namespace {

/// A program can't match a negative tag, and no collective has this one.
constexpr int tag = -4;

/// The agents may notice a return later than Open MPI's transports do. This counts from the call,
/// so an error still comes within 5 s of the later of that and the fault.
constexpr std::chrono::seconds patience_for_returns{3};

/// An abandoned collective may still use its buffer and its communicator, so both stay for good.
void abandon(std::vector<std::byte> buffer, MPI_Comm comm) {
  static std::mutex mutex;
  static auto& buffers = *new std::list<std::vector<std::byte>>;
  const std::scoped_lock held(mutex);
  buffers.push_back(std::move(buffer));
  OBJ_RETAIN(comm);
}

bool has_ended(MPI_Request request) {
  return __atomic_load_n(&request->req_complete, __ATOMIC_ACQUIRE) == REQUEST_COMPLETED;
}

}  // namespace

Conference::Conference(Service* service, Lookout* lookout, MPI_Comm comm,
                       std::chrono::steady_clock::time_point called_at)
    : service_(service),
      lookout_(lookout),
      comm_(comm),
      patient_until_(called_at + patience_for_returns) {
  for (int rank = 0; rank < ompi_comm_size(comm); ++rank) {
    members_.push_back(
        std::bit_cast<ProcessName>(ompi_group_get_proc_name(comm->c_local_group, rank)));
  }
}

Lookout::Presence Conference::presence() const {
  return lookout_ != nullptr ? lookout_->worst_of(members_) : Lookout::Presence::here;
}

bool Conference::has_lost_one() const {
  const bool is_patient = std::chrono::steady_clock::now() < patient_until_;
  if (presence() > (is_patient ? Lookout::Presence::missing : Lookout::Presence::here)) return true;
  if (service_ == nullptr) return false;
  const Service::Lock held = service_->lock();
  return service_->has_lost_any(members_);
}

int Conference::await_returns() const {
  for (; presence() != Lookout::Presence::here; opal_progress()) {
    if (has_lost_one()) return error_of_loss;
  }
  return MPI_SUCCESS;
}

/// Goes on after an error, so that the members stay in step.
int Conference::start_trade(std::byte* parts, std::size_t length,
                            std::vector<MPI_Request>& requests) const {
  int first_error = MPI_SUCCESS;
  MPI_Request request = nullptr;
  const auto note = [&](int error) {
    if (error == MPI_SUCCESS) requests.push_back(request);
    if (first_error == MPI_SUCCESS) first_error = error;
  };
  for (int rank = 0; rank < ompi_comm_size(comm_); ++rank) {
    if (rank == own_rank()) continue;
    note(mca_pml.pml_irecv(parts + length * rank, length, MPI_BYTE, rank, tag, comm_, &request));
    note(mca_pml.pml_isend(parts + length * own_rank(), length, MPI_BYTE, rank, tag,
                           MCA_PML_BASE_SEND_STANDARD, comm_, &request));
  }
  return first_error;
}

bool Conference::await(MPI_Request request) const {
  while (!has_ended(request)) {
    opal_progress();
    if (!has_ended(request) && has_lost_one()) return false;
  }
  return true;
}

int Conference::gather(ConstBytes own, Bytes all) const {
  std::vector<std::byte> parts(all.size());
  std::ranges::copy(own, parts.data() + own.size() * own_rank());
  std::vector<MPI_Request> requests;
  int error = start_trade(parts.data(), own.size(), requests);
  bool abandoned = false;
  for (MPI_Request request : requests) {
    abandoned = abandoned || !await(request);
    if (error == MPI_SUCCESS) error = abandoned ? error_of_loss : request->req_status.MPI_ERROR;
    ompi_request_free(&request);
  }
  if (error == MPI_SUCCESS) std::ranges::copy(parts, all.begin());
  if (abandoned) abandon(std::move(parts), comm_);
  return error;
}

int Conference::broadcast(Bytes value) const {
  std::vector<std::byte> all(value.size() * members_.size());
  if (const int error = gather(ConstBytes(value.data(), value.size()), std::span(all)))
    return error;
  std::ranges::copy(std::span(all).first(value.size()), value.begin());
  return MPI_SUCCESS;
}

int Conference::agree(int own_error) const {
  // Open MPI's own codes are negative.
  const int own = own_error < 0 ? MPI_ERR_OTHER : own_error;
  std::vector<int> all(members_.size());
  if (const int error = gather(std::span(&own, 1), std::span(all))) return error;
  return std::ranges::max(all);
}

}  // namespace orrery::mpi::osc
