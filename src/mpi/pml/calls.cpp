#include "mpi/pml/calls.hpp"

#include <dlfcn.h>
#include <ompi/message/message.h>

#include <string_view>

#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::pml {
namespace {

using Kind = Call::Kind;

/// This thread's latest nonblocking receive, until its next blocking send, and who began it.
struct LatestReceive {
  MPI_Request request = nullptr;
  const void* caller = nullptr;
};
thread_local LatestReceive latest_receive;

/// Whether the code belongs to a function of the standard whose name starts like this. It is asked
/// only after a failure, since Open MPI's interface doesn't tell a component who calls.
bool is_within(const void* code, std::string_view function) {
  Dl_info found{};
  if (::dladdr(code, &found) == 0 || found.dli_sname == nullptr) return false;
  std::string_view name = found.dli_sname;
  if (name.starts_with('P')) name.remove_prefix(1);
  return name.starts_with(function);
}

Kind kind_of(SendMode mode) {
  if (mode == MCA_PML_BASE_SEND_BUFFERED) return Kind::buffered_send;
  return mode == MCA_PML_BASE_SEND_SYNCHRONOUS ? Kind::synchronous_send : Kind::send;
}

int release(MPI_Request* request) {
  if (latest_receive.request == *request) latest_receive = {};
  static_cast<Transfer*>(std::exchange(*request, MPI_REQUEST_NULL))->disown();
  return OMPI_SUCCESS;
}

int cancel(MPI_Request request, int /*complete*/) {
  Messenger::instance->cancel(*static_cast<Transfer*>(request));
  return OMPI_SUCCESS;
}

Transfer& make(const Call& call, bool persistent) {
  auto* transfer = new Transfer(call, persistent);
  transfer->req_start = start;
  transfer->req_free = release;
  transfer->req_cancel = cancel;
  return *transfer;
}

/// A program learns of a failure when it waits. Open MPI's own steps, such as those that make a
/// communicator, look only at what this returns, and might otherwise try again for ever.
int begin(const Call& call, MPI_Request* request, const void* caller) {
  Transfer& transfer = make(call, false);
  *request = &transfer;
  Messenger::instance->start(transfer);
  const bool refused = REQUEST_COMPLETE(&transfer) && transfer.failed_for_loss();
  if (!refused || is_within(caller, "MPI_")) return OMPI_SUCCESS;
  release(request);
  return error_of_loss;
}

int finish(MPI_Request request, MPI_Status* status) {
  ompi_request_wait_completion(request);
  if (status != MPI_STATUS_IGNORE) OMPI_COPY_STATUS(status, request->req_status, false);
  const int error = request->req_status.MPI_ERROR;
  release(&request);
  return error;
}

int run(const Call& call, MPI_Status* status) {
  Transfer& transfer = make(call, false);
  Messenger::instance->start(transfer);
  return finish(&transfer, status);
}

}  // namespace

/// If the send of MPI_Sendrecv fails, Open MPI returns at once and forgets the receive, which would
/// later take a message and write to the program's buffer.
int send(const void* buffer, std::size_t count, MPI_Datatype type, int to, int tag, SendMode mode,
         MPI_Comm comm) {
  const LatestReceive other_half = std::exchange(latest_receive, {});
  const int error = run({kind_of(mode), buffer, count, type, to, tag, comm}, MPI_STATUS_IGNORE);
  if (error != MPI_SUCCESS && is_within(other_half.caller, "MPI_Sendrecv")) {
    cancel(other_half.request, 1);
    finish(other_half.request, MPI_STATUS_IGNORE);
  }
  return error;
}

int begin_send(const void* buffer, std::size_t count, MPI_Datatype type, int to, int tag,
               SendMode mode, MPI_Comm comm, MPI_Request* request) {
  return begin({kind_of(mode), buffer, count, type, to, tag, comm}, request,
               __builtin_return_address(0));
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
  const void* caller = __builtin_return_address(0);
  const int error = begin({Kind::receive, buffer, count, type, from, tag, comm}, request, caller);
  latest_receive = error == OMPI_SUCCESS ? LatestReceive{*request, caller} : LatestReceive{};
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
  const std::unique_ptr<Claim> claim(static_cast<Claim*>((*message)->req_ptr));
  const auto tag = static_cast<std::int32_t>(claim->message().tag.value);
  Transfer& transfer =
      make({Kind::receive, buffer, count, type, (*message)->peer, tag, comm}, false);
  transfer.adopt(std::move(*claim));
  OBJ_RELEASE(comm);
  ompi_message_return(std::exchange(*message, MPI_MESSAGE_NULL));
  *request = &transfer;
  Messenger::instance->start(transfer);
  return OMPI_SUCCESS;
}

int start(std::size_t count, MPI_Request* requests) {
  for (MPI_Request request : std::span(requests, count)) {
    if (request != nullptr && request->req_type == OMPI_REQUEST_PML) {
      Messenger::instance->start(*static_cast<Transfer*>(request));
    }
  }
  return OMPI_SUCCESS;
}

}  // namespace orrery::mpi::pml
