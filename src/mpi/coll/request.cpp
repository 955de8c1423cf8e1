#include "mpi/coll/request.hpp"

#include <atomic>
#include <mutex>
#include <span>
#include <utility>

#include "base/lasting.hpp"
#include "mpi/completion.hpp"
#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::coll {
namespace {

/// The requests that have started, and neither sleep nor have ended. They are in one of the two
/// lists.
std::atomic<std::size_t> awake = 0;
std::mutex arrivals_mutex;
Lasting<std::vector<CollectiveRequest*>> arrivals;
/// Only the call that has set `advancing` uses this list. That keeps out the other threads, and a
/// progress loop that runs within a send.
Lasting<std::vector<CollectiveRequest*>> active;
std::atomic_flag advancing;

std::once_flag joined_progress_loop;

}  // namespace

CollectiveRequest::CollectiveRequest(MPI_Comm comm, Mode mode)
    : ompi_coll_base_nbc_request_t{}, schedule_(comm, mode) {
  OBJ_CONSTRUCT(handle(), ompi_request_t);
  OMPI_REQUEST_INIT(handle(), mode == Mode::persistent);
  super.req_type = OMPI_REQUEST_COLL;
  super.req_status = ompi_status_empty;
  super.req_start = start_all;
  super.req_free = release;
  // Open MPI 5 takes the error handler from this. Version 4's MPI_Ialltoallw would retain a
  // datatype for each of its neighbours, and so read past the end of the program's arrays.
  super.req_mpi_object.comm = OMPI_MAJOR_VERSION < 5 ? MPI_COMM_NULL : comm;
  if (mode != Mode::nonblocking || pml::Messenger::instance == nullptr) return;
  if (pml::Communicator& home = *pml::Communicator::of(comm); home.must_hold_call)
    held_call_ = home.held_calls++;
}

CollectiveRequest::~CollectiveRequest() {
  OMPI_REQUEST_FINI(handle());
  OBJ_DESTRUCT(handle());
}

CollectiveRequest& CollectiveRequest::of(MPI_Request handle) {
  return *static_cast<CollectiveRequest*>(reinterpret_cast<ompi_coll_base_nbc_request_t*>(handle));
}

MPI_Comm CollectiveRequest::comm_of(MPI_Request handle) {
  return handle->req_free == release ? of(handle).schedule_.comm() : handle->req_mpi_object.comm;
}

void CollectiveRequest::discard(MPI_Request handle) {
  if (!has_ended(handle) && handle->req_free == release && !of(handle).is_half_gone_.test_and_set())
    return;
  await_end(handle);
  ompi_request_free(&handle);
}

void CollectiveRequest::start() {
  // Another thread may have taken the steps of the last start.
  static_cast<void>(__atomic_exchange_n(&super.req_complete, REQUEST_PENDING, __ATOMIC_ACQUIRE));
  super.req_state = OMPI_REQUEST_ACTIVE;
  schedule_.rewind();
  if (advance()) return;
  std::call_once(joined_progress_loop, opal_progress_register, progress);
  if (!sleep()) reminder_.wake();
}

bool CollectiveRequest::sleep() {
  return pml::Messenger::instance != nullptr && !held_call_ &&
         static_cast<pml::Transfer*>(schedule_.awaited())->wake_at_end(reminder_);
}

void CollectiveRequest::Reminder::wake() {
  const std::scoped_lock held(arrivals_mutex);
  arrivals->push_back(&request);
  ++awake;
}

int CollectiveRequest::start_all(std::size_t count, MPI_Request* handles) {
  for (MPI_Request handle : std::span(handles, count)) of(handle).start();
  return OMPI_SUCCESS;
}

/// MPI forbids freeing the request of a collective that is under way.
int CollectiveRequest::release(MPI_Request* handle) {
  if (!has_ended(*handle)) return MPI_ERR_REQUEST;
  delete &of(std::exchange(*handle, MPI_REQUEST_NULL));
  return OMPI_SUCCESS;
}

bool CollectiveRequest::advance() {
  const bool was_held = held_call_.has_value();
  if (was_held) {
    if (!pml::Messenger::instance->may_release(schedule_.comm(), *held_call_)) return false;
    held_call_.reset();
    schedule_.advance();
    ++pml::Communicator::of(schedule_.comm())->released_calls;
  }
  std::optional<int> outcome;
  while (!outcome) {
    if (!schedule_.advance()) return false;
    outcome = judge_ ? judge_(schedule_.error()) : schedule_.error();
    if (!outcome) schedule_.rewind();
  }
  const bool is_discarded = was_held && is_half_gone_.test_and_set();
  complete(*outcome);
  if (is_discarded) delete this;
  return true;
}

void CollectiveRequest::complete(int error) {
  super.req_status.MPI_ERROR = error;
  mark_ended(handle());
}

int CollectiveRequest::progress() {
  if (awake == 0 || advancing.test_and_set(std::memory_order_acquire)) return 0;
  if (awake != active->size()) {
    const std::scoped_lock held(arrivals_mutex);
    active->insert(active->end(), arrivals->begin(), arrivals->end());
    arrivals->clear();
  }
  int ended = 0;
  awake -= std::erase_if(*active, [&](CollectiveRequest* request) {
    if (!request->advance()) return request->sleep();
    ++ended;
    return true;
  });
  advancing.clear(std::memory_order_release);
  return ended;
}

void CollectiveRequest::stop_progress() {
  opal_progress_unregister(progress);
}

}  // namespace orrery::mpi::coll
