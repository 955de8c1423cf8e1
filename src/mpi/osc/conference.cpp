#include "mpi/osc/conference.hpp"

#include <algorithm>
#include <bit>
#include <list>

#include "base/error_deadline.hpp"
#include "mpi/coll/native.hpp"
#include "mpi/coll/supervisor.hpp"
#include "mpi/osc/roster.hpp"
#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::osc {
namespace {

/// A program can't match a negative tag, and no collective has this one.
constexpr int tag = -4;

/// The agents may notice a return later than Open MPI's transports do. This counts from the call,
/// so an error still comes within the deadline of the later of that and the fault.
constexpr TimeLimit patience_for_returns = in_proportion(3s);

/// More members trade in rounds, as messages between all of them would link every two machines.
constexpr int most_that_trade_directly = 64;

/// An abandoned collective may still use its buffer and its communicator, so both stay for good.
void abandon(std::vector<std::byte> buffer, MPI_Comm comm) {
  static std::mutex mutex;
  static auto& buffers = *new std::list<std::vector<std::byte>>;
  const std::scoped_lock held(mutex);
  buffers.push_back(std::move(buffer));
  OBJ_RETAIN(comm);
}

int allgather(MPI_Comm comm, ConstBytes own, Bytes all) {
  coll::Schedule schedule(comm, coll::Mode::blocking);
  coll::native::allgather(schedule, {own.data(), own.size(), MPI_BYTE},
                          {all.data(), static_cast<int>(own.size()), MPI_BYTE});
  return schedule.finish();
}

/// Each machine gets every member's part, but most of a part's bytes are the same in all. So an
/// allreduce finds those that have some bit both set and clear, and only they travel.
int allgather_differences(MPI_Comm comm, std::span<const std::byte> own, std::span<std::byte> all) {
  std::vector<std::byte> seen(own.begin(), own.end());
  for (const std::byte each : own) seen.push_back(~each);
  coll::Schedule schedule(comm, coll::Mode::blocking);
  coll::native::allreduce(schedule, MPI_IN_PLACE, seen.data(), static_cast<int>(seen.size()),
                          MPI_UINT8_T, MPI_BOR);
  if (const int error = schedule.finish()) return error;
  const auto differs = [&](std::size_t at) {
    return (seen[at] & seen[own.size() + at]) != std::byte{};
  };
  std::vector<std::byte> mine;
  for (std::size_t at = 0; at < own.size(); ++at) {
    if (differs(at)) mine.push_back(own[at]);
  }
  std::vector<std::byte> theirs(mine.size() * ompi_comm_size(comm));
  if (const int error = allgather(comm, std::span(mine), std::span(theirs))) return error;
  for (auto next = theirs.begin(); !all.empty(); all = all.subspan(own.size())) {
    for (std::size_t at = 0; at < own.size(); ++at) all[at] = differs(at) ? *next++ : own[at];
  }
  return MPI_SUCCESS;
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

int Conference::enter() const {
  coll::Supervisor* supervisor = coll::Supervisor::instance;
  if (supervisor == nullptr) return MPI_SUCCESS;
  for (; supervisor->is_in_doubt(comm_); opal_progress()) {
    if (has_lost_one()) return error_of_loss;
  }
  return supervisor->enter(comm_, false, false) ? MPI_SUCCESS : MPI_ERR_OTHER;
}

int Conference::await_returns() const {
  for (; presence() != Lookout::Presence::here; opal_progress()) {
    if (has_lost_one()) return error_of_loss;
  }
  return MPI_SUCCESS;
}

/// The messages of one collective. It goes on after an error, so that the members stay in step.
class Conference::Trade {
 public:
  Trade(const Conference& conference, ConstBytes own)
      : conference_(conference), length_(own.size()), parts_(length_ * conference.members_.size()) {
    std::ranges::copy(own, parts_.begin());
  }

  /// Sends the first `count` parts to the member that far before this one, and receives as many
  /// from the one that far after it. A message without parts tells of an error.
  void start(int distance, int count) {
    MPI_Comm comm = conference_.comm_;
    const int size = ompi_comm_size(comm);
    const int own = conference_.own_rank();
    const std::size_t length = length_ * count;
    MPI_Request request = nullptr;
    const auto keep = [&](int error, std::size_t awaited) {
      if (error == MPI_SUCCESS) started_.emplace_back(request, awaited);
      note(error);
    };
    keep(mca_pml.pml_irecv(&parts_[length_ * distance], length, MPI_BYTE, (own + distance) % size,
                           tag, comm, &request),
         length);
    keep(mca_pml.pml_isend(parts_.data(), error_ == MPI_SUCCESS ? length : 0, MPI_BYTE,
                           (own + size - distance) % size, tag, MCA_PML_BASE_SEND_STANDARD, comm,
                           &request),
         0);
  }

  void await() {
    for (auto [request, awaited] : std::exchange(started_, {})) {
      abandoned_ = abandoned_ || !conference_.await(request);
      note(abandoned_ ? error_of_loss : request->req_status.MPI_ERROR);
      if (error_ == MPI_SUCCESS && request->req_status._ucount < awaited) error_ = error_of_loss;
      ompi_request_free(&request);
    }
  }

  int finish(Bytes all) {
    await();
    const auto first = parts_.end() - static_cast<std::ptrdiff_t>(length_ * conference_.own_rank());
    if (error_ == MPI_SUCCESS) std::ranges::rotate_copy(parts_, first, all.begin());
    if (abandoned_) abandon(std::move(parts_), conference_.comm_);
    return error_;
  }

 private:
  void note(int error) {
    if (error_ == MPI_SUCCESS) error_ = error;
  }

  const Conference& conference_;
  std::size_t length_;
  std::vector<std::byte> parts_;                              ///< This member's comes first.
  std::vector<std::pair<MPI_Request, std::size_t>> started_;  ///< With the bytes that must come.
  int error_ = MPI_SUCCESS;
  bool abandoned_ = false;
};

bool Conference::await(MPI_Request request) const {
  while (!has_ended(request)) {
    opal_progress();
    if (!has_ended(request) && (has_lost_one() || coll::Supervisor::is_broken(comm_))) return false;
  }
  return true;
}

int Conference::gather(ConstBytes own, Bytes all) const {
  const int size = ompi_comm_size(comm_);
  if (pml::Messenger::instance != nullptr && size > 1) {
    return size <= most_that_trade_directly ? allgather(comm_, own, all)
                                            : allgather_differences(comm_, own, all);
  }
  Trade trade(*this, own);
  if (size <= most_that_trade_directly) {
    for (int distance = 1; distance < size; ++distance) trade.start(distance, 1);
  } else {
    for (int distance = 1; distance < size; distance *= 2) {
      trade.start(distance, std::min(distance, size - distance));
      trade.await();
    }
  }
  return trade.finish(all);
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
  if (pml::Messenger::instance != nullptr && members_.size() > 1) {
    coll::Schedule schedule(comm_, coll::Mode::blocking);
    int worst = MPI_SUCCESS;
    coll::native::allreduce(schedule, &own, &worst, 1, MPI_INT, MPI_MAX);
    const int error = schedule.finish();
    return error != MPI_SUCCESS ? error : worst;
  }
  std::vector<int> all(members_.size());
  if (const int error = gather(std::span(&own, 1), std::span(all))) return error;
  return std::ranges::max(all);
}

}  // namespace orrery::mpi::osc
