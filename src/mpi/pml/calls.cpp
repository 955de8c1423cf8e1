#include "mpi/pml/calls.hpp"

#include <dlfcn.h>

#include <cstring>

#include "mpi/pml/messenger.hpp"
#include "mpi/pml/reports.hpp"
#include "mpi/pml/transfer.hpp"
#include "mpi/pml/waiter.hpp"

namespace orrery::mpi::pml {
namespace {

/// Makes up for a place where Open MPI mishandles the failure of a message, in one thread.
///
/// Its interface doesn't tell a component who calls, so after a failure this looks up the caller's
// address. That is one reason why the components are tied to one version.
class Repairs {
 public:
  /// If the send of MPI_Sendrecv fails, Open MPI 4 returns at once and forgets the receive, which
  /// would later take a message and write to the program's buffer. This returns that receive.
  MPI_Request after_send(int error) {
    MPI_Request forgotten =
        OMPI_MAJOR_VERSION < 5 && error != MPI_SUCCESS ? find_other_half() : nullptr;
    latest_receive_ = nullptr;
    return forgotten;
  }

  [[nodiscard]] bool may_be_in_sendrecv() const { return latest_receive_ != nullptr; }
  /// For a blocking send: the other half of its MPI_Sendrecv, or null. This takes long.
  [[nodiscard]] MPI_Request find_other_half() const {
    Dl_info found{};
    const bool is_in_sendrecv = latest_receive_ != nullptr && ::dladdr(its_caller_, &found) != 0 &&
                                found.dli_sname != nullptr &&
                                std::strstr(found.dli_sname, "MPI_Sendrecv") != nullptr;
    return is_in_sendrecv ? latest_receive_ : nullptr;
  }

  void after_nonblocking_receive(MPI_Request receive, const void* caller) {
    latest_receive_ = receive;
    its_caller_ = caller;
  }
  void forget(MPI_Request request) {
    if (latest_receive_ == request) latest_receive_ = nullptr;
  }

 private:
  MPI_Request latest_receive_ = nullptr;  ///< Until the next blocking send.
  const void* its_caller_ = nullptr;
};

using Kind = Call::Kind;

thread_local Repairs repairs;

Kind kind_of(SendMode mode) {
  if (mode == MCA_PML_BASE_SEND_BUFFERED) return Kind::buffered_send;
  return mode == MCA_PML_BASE_SEND_SYNCHRONOUS ? Kind::synchronous_send : Kind::send;
}

bool found_no_room(MPI_Request request) {
  return has_ended(request) && request->req_status.MPI_ERROR == MPI_ERR_NO_MEM;
}

int release(MPI_Request* request) {
  repairs.forget(*request);
  auto* transfer = static_cast<Transfer*>(std::exchange(*request, MPI_REQUEST_NULL));
  if (!has_ended(transfer) && transfer->receiving() && transfer->has_gaps())
    Messenger::instance->has_freed_receives = true;
  transfer->disown();
  return OMPI_SUCCESS;
}

/// MPI_Startall returns no error, so without a wait this is the last call that can tell of one.
int release_persistent(MPI_Request* request) {
  const bool dropped = (*request)->req_state == OMPI_REQUEST_ACTIVE && found_no_room(*request);
  release(request);
  return dropped ? MPI_ERR_NO_MEM : OMPI_SUCCESS;
}

/// Open MPI calls no error handler for what a start returns.
int report_no_room(const Call& call) {
  if (is_collective(call.tag)) return MPI_ERR_NO_MEM;
  return ompi_errhandler_invoke(call.comm->error_handler, call.comm, call.comm->errhandler_type,
                                MPI_ERR_NO_MEM, "MPI_Start");
}

int cancel(MPI_Request request, int /*complete*/) {
  Messenger::instance->cancel(*static_cast<Transfer*>(request));
  return OMPI_SUCCESS;
}

Transfer& make(const Call& call, bool persistent) {
  auto* transfer = new Transfer(call, persistent);
  transfer->req_start = start;
  transfer->req_free = persistent ? release_persistent : release;
  transfer->req_cancel = cancel;
  return *transfer;
}

/// A program learns of a loss when it waits. A collective learns at once, as it may not look. So
/// does anybody whose call has found no room: it may free the request, and later ones would go on.
int begin(const Call& call, MPI_Request* request) {
  Transfer& transfer = make(call, false);
  *request = &transfer;
  Messenger::instance->start(transfer);
  const int error = has_ended(&transfer) ? transfer.req_status.MPI_ERROR : MPI_SUCCESS;
  const bool refused =
      error == MPI_ERR_NO_MEM || (error == error_of_loss && is_collective(call.tag));
  if (!refused) return OMPI_SUCCESS;
  release(request);
  return error;
}

void free_message(MPI_Message message) {
  if (message->m_f_to_c_index != MPI_UNDEFINED) {
    opal_pointer_array_set_item(&ompi_message_f_to_c_table, message->m_f_to_c_index, nullptr);
  }
  OBJ_RELEASE(message);
}

int run(const Call& call, MPI_Status* status) {
  Transfer& transfer = make(call, false);
  Messenger::instance->start(transfer);
  return finish(&transfer, status);
}

/// Returns false as soon as the receive of the same MPI_Sendrecv has failed for a loss.
bool wait_beside_receive(Transfer& sending) {
  std::optional<MPI_Request> other_half;
  for (Waiter waiter; !has_ended(&sending); waiter.wait_for(&sending)) {
    if (!Messenger::instance->has_failed_any()) continue;
    if (!other_half) other_half = repairs.find_other_half();
    MPI_Request receive = *other_half;
    if (receive != nullptr && has_ended(receive) && receive->req_status.MPI_ERROR == error_of_loss)
      return false;
  }
  return true;
}

/// MPI_Sendrecv must not wait for a busy receiver to report a loss. That rank may count on the
/// message all the same, so one that can be taken back goes on from a copy.
int run_send(const Call& call) {
  if (!repairs.may_be_in_sendrecv() || is_collective(call.tag) || call.kind != Kind::send)
    return run(call, MPI_STATUS_IGNORE);
  Transfer& transfer = make(call, false);
  Messenger::instance->start(transfer);
  if (!wait_beside_receive(transfer)) Messenger::instance->cancel(transfer);
  MPI_Status status{};
  const int error = finish(&transfer, &status);
  if (status._cancelled == 0) return error;
  return Messenger::instance->send_copy(call) ? MPI_SUCCESS : run(call, MPI_STATUS_IGNORE);
}

}  // namespace

int finish(MPI_Request request, MPI_Status* status) {
  wait_until_ended(request);
  if (status != MPI_STATUS_IGNORE) OMPI_COPY_STATUS(status, request->req_status, false);
  const int error = request->req_status.MPI_ERROR;
  note_report_of(request);
  ompi_request_free(&request);
  return error;
}

int send(const void* buffer, std::size_t count, MPI_Datatype type, int to, int tag, SendMode mode,
         MPI_Comm comm) {
  const Call call{kind_of(mode), buffer, count, type, to, tag, comm};
  const int error = Messenger::instance->try_to_send_at_once(call) ? MPI_SUCCESS : run_send(call);
  if (MPI_Request forgotten = repairs.after_send(error)) {
    cancel(forgotten, 1);
    finish(forgotten, MPI_STATUS_IGNORE);
  }
  return error;
}

int begin_send(const void* buffer, std::size_t count, MPI_Datatype type, int to, int tag,
               SendMode mode, MPI_Comm comm, MPI_Request* request) {
  const Call call{kind_of(mode), buffer, count, type, to, tag, comm};
  if (!Messenger::instance->try_to_send_at_once(call)) return begin(call, request);
  *request = &ompi_request_empty;
  return OMPI_SUCCESS;
}

int make_send(const void* buffer, std::size_t count, MPI_Datatype type, int to, int tag,
              SendMode mode, MPI_Comm comm, MPI_Request* request) {
  *request = &make({kind_of(mode), buffer, count, type, to, tag, comm}, true);
  return OMPI_SUCCESS;
}

int receive(void* buffer, std::size_t count, MPI_Datatype type, int from, int tag, MPI_Comm comm,
            MPI_Status* status) {
  return run({Kind::receive, buffer, count, type, from, tag, comm}, status);
}

int begin_receive(void* buffer, std::size_t count, MPI_Datatype type, int from, int tag,
                  MPI_Comm comm, MPI_Request* request) {
  remember_receive(comm, from);
  const int error = begin({Kind::receive, buffer, count, type, from, tag, comm}, request);
  if (error == OMPI_SUCCESS)
    repairs.after_nonblocking_receive(*request, __builtin_return_address(0));
  return error;
}

int make_receive(void* buffer, std::size_t count, MPI_Datatype type, int from, int tag,
                 MPI_Comm comm, MPI_Request* request) {
  *request = &make({Kind::receive, buffer, count, type, from, tag, comm}, true);
  return OMPI_SUCCESS;
}

int receive_claimed(void* buffer, std::size_t count, MPI_Datatype type, MPI_Message* message,
                    MPI_Status* status) {
  MPI_Request request = nullptr;
  begin_claimed(buffer, count, type, message, &request);
  return finish(request, status);
}

int begin_claimed(void* buffer, std::size_t count, MPI_Datatype type, MPI_Message* message,
                  MPI_Request* request) {
  MPI_Comm comm = (*message)->comm;
  Claim claim = Messenger::instance->take_back(comm, static_cast<Claim*>((*message)->req_ptr));
  const auto tag = static_cast<std::int32_t>(claim.message().tag.value);
  Transfer& transfer =
      make({Kind::receive, buffer, count, type, (*message)->peer, tag, comm}, false);
  transfer.adopt(std::move(claim));
  OBJ_RELEASE(comm);
  free_message(std::exchange(*message, MPI_MESSAGE_NULL));
  *request = &transfer;
  Messenger::instance->start(transfer);
  return OMPI_SUCCESS;
}

MPI_Request begin_collective(MPI_Comm comm, int tag,
                             const std::function<Request(const Group&)>& start) {
  Transfer& transfer =
      make({Kind::collective, nullptr, 0, MPI_BYTE, MPI_PROC_NULL, tag, comm}, false);
  Messenger::instance->start_collective(transfer, start);
  return &transfer;
}

int start(std::size_t count, MPI_Request* requests) {
  int error = OMPI_SUCCESS;
  for (MPI_Request request : std::span(requests, count)) {
    if (request == nullptr || request->req_type != OMPI_REQUEST_PML) continue;
    auto& transfer = *static_cast<Transfer*>(request);
    Messenger::instance->start(transfer);
    if (found_no_room(request)) error = report_no_room(transfer.call());
  }
  return error;
}

}  // namespace orrery::mpi::pml
