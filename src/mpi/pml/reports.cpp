#include "mpi/pml/reports.hpp"

#include <algorithm>
#include <array>
#include <memory>
#include <string_view>

#include "base/invariant.hpp"
#include "base/lasting.hpp"
#include "mpi/coll/request.hpp"
#include "mpi/coll/supervisor.hpp"
#include "mpi/interposition.hpp"
#include "mpi/io/checks.hpp"
#include "mpi/pml/fortran_waits.hpp"
#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::pml {
namespace {

/// Of this thread's latest nonblocking receive.
thread_local MPI_Comm latest_comm = nullptr;
thread_local int latest_source = MPI_PROC_NULL;

/// Whether the next call of an error handler is for requests.
thread_local bool for_requests = false;
/// Their communicator. For a collective, Open MPI 4 would take MPI_COMM_WORLD.
thread_local MPI_Comm comm_of_request = nullptr;

/// Whether the next one is for a collective that has failed, but has taken all its steps.
thread_local bool for_finished_collective = false;

thread_local Lasting<std::vector<int>> given_outcomes;

struct Release {
  void operator()(MPI_Comm comm) const { OBJ_RELEASE(comm); }
};

bool is_named(const char* call, const char* word) {
  return call != nullptr && ::strcasestr(call, word) != nullptr;
}

/// Whether the call is a collective on that communicator. Open MPI 4 gives some errors to
/// MPI_COMM_WORLD, whichever communicator the call was on.
bool is_collective_on(MPI_Comm comm, const char* call, int error) {
  const auto has = [&](const char* word) { return is_named(call, word); };
  constexpr std::array words{
      "barrier",     "bcast",      "gather",       "scatter",    "alltoall",    "reduce",
      "scan",        "comm_split", "comm_dup",     "comm_idup",  "comm_create", "comm_merge",
      "cart_create", "cart_sub",   "graph_create", "win_create", "win_allocate"};
  constexpr std::array of_other_calls{"_local", "_group", "_keyval", "_errhandler"};
  if (std::ranges::none_of(words, has) || std::ranges::any_of(of_other_calls, has)) return false;
  const bool may_be_misplaced = error == MPI_ERR_COMM || error == MPI_ERR_TOPOLOGY ||
                                (error == MPI_ERR_BUFFER && has("allreduce")) ||
                                (error == MPI_ERR_ARG && has("alltoall"));
  return OMPI_MAJOR_VERSION >= 5 || comm != MPI_COMM_WORLD || !may_be_misplaced;
}

/// The members of MPI_Intercomm_create are not only those of its communicator.
bool may_have_met_loss(MPI_Comm comm, const char* call) {
  const Communicator* home = Communicator::of(comm);
  return (home != nullptr && home->broken()) || is_named(call, "intercomm");
}

/// Whether such a call, which has an error for that communicator, can fail for a loss at all.
bool needs_other_ranks(MPI_Comm comm, const char* call, int error) {
  constexpr std::array words{"send",         "recv",       "probe",      "start",
                             "create_group", "disconnect", "collective", "finalize"};
  if (is_collective_on(comm, call, error)) {
    return Messenger::instance == nullptr || OMPI_COMM_IS_INTER(comm) || ompi_comm_size(comm) > 1 ||
           may_have_met_loss(comm, call);
  }
  return call == nullptr ||
         std::ranges::any_of(words, [&](const char* word) { return is_named(call, word); });
}

/// On Open MPI's own transports, a notice to a lost rank might never leave. The making of a window
/// has one code for a loss and for all other failures after its arguments have been accepted.
void note_skip(MPI_Comm comm, const char* call, bool may_be_loss) {
  const bool is_landmark = is_named(call, "barrier") || is_named(call, "allreduce");
  if (Messenger::instance != nullptr) Messenger::instance->skip_collective(comm, is_landmark);
  const bool has_request = (is_named(call, "MPI_I") && !is_named(call, "intercomm")) ||
                           is_named(call, "idup") || is_named(call, "_init");
  if (coll::Supervisor::instance != nullptr && !may_be_loss)
    coll::Supervisor::instance->skip(comm, is_landmark, !has_request);
}

int report_error(ompi_errhandler_t* handler, void* object, int kind, int error, const char* call) {
  const bool of_call = !std::exchange(for_requests, false) && kind == OMPI_ERRHANDLER_TYPE_COMM;
  // Open MPI turns an error in the making of a communicator into the second of these.
  const bool has_code_of_loss = error == error_of_loss || error == MPI_ERR_INTERN;
  auto* comm = static_cast<MPI_Comm>(object);
  const bool of_loss = has_code_of_loss && !is_named(call, "call_errhandler") &&
                       (!of_call || needs_other_ranks(comm, call, error));
  if (!std::exchange(for_finished_collective, false) && of_call &&
      is_collective_on(comm, call, error) && handler != MPI_ERRORS_ARE_FATAL) {
    note_skip(comm, call, of_loss || error == MPI_ERR_WIN);
  }
  if (kind == OMPI_ERRHANDLER_TYPE_FILE && handler != MPI_ERRORS_ARE_FATAL) io::note_refusal();
  if (of_call && of_loss && Messenger::instance != nullptr) {
    if (call != nullptr && std::string_view(call).starts_with("MPI_Sendrecv")) {
      if (comm == latest_comm && !ompi_comm_peer_invalid(comm, latest_source))
        Messenger::instance->note_report(comm, latest_source, 0);
    } else {
      Messenger::instance->note_report(comm, MPI_PROC_NULL, some_collective_tag);
    }
  }
  // Some makings pass a loss on with yet other codes. A call on a file notes its loss by itself.
  if (Messenger::instance != nullptr && kind != OMPI_ERRHANDLER_TYPE_FILE &&
      (of_loss ||
       (of_call && is_collective_on(comm, call, error) && may_have_met_loss(comm, call))))
    Messenger::instance->note_error();
  if (MPI_Comm own = std::exchange(comm_of_request, nullptr))
    return ompi_errhandler_invoke(own->error_handler, own, own->errhandler_type, error, call);
  return ompi_errhandler_invoke(handler, object, kind, error, call);
}

ompi_request_fns_t own_waits{};

template <auto entry, typename... Rest>
int note_pick(std::size_t count, MPI_Request* requests, int* index, Rest... rest) {
  const int error = (own_waits.*entry)(count, requests, index, rest...);
  if (error != OMPI_SUCCESS)
    note_given_outcomes(*index >= 0 ? std::vector{*index} : std::vector<int>{});
  return error;
}

template <auto entry>
int note_picks(std::size_t count, MPI_Request* requests, int* how_many, int* indices,
               MPI_Status* statuses) {
  const int error = (own_waits.*entry)(count, requests, how_many, indices, statuses);
  if (error != OMPI_SUCCESS) note_given_outcomes({indices, indices + std::max(*how_many, 0)});
  return error;
}

/// Gives `hand_over` copies of those handles whose requests have failed.
int hand_over_some(const std::vector<int>& given, int count, MPI_Request* requests,
                   const auto& hand_over) {
  std::vector<int> indices;
  std::vector<MPI_Request> failed;
  for (const int index : given) {
    ORRERY_INVARIANT(index < count);
    if (requests[index] == MPI_REQUEST_NULL || requests[index]->req_status.MPI_ERROR == MPI_SUCCESS)
      continue;
    indices.push_back(index);
    // The handler may never return, and by then Open MPI has freed the request.
    failed.push_back(std::exchange(requests[index], MPI_REQUEST_NULL));
  }
  if (failed.empty()) return MPI_SUCCESS;
  const int error = hand_over(static_cast<int>(failed.size()), failed.data());
  for (std::size_t at = 0; at < failed.size(); ++at) {
    if (failed[at] != MPI_REQUEST_NULL) requests[indices[at]] = failed[at];
  }
  return error;
}

/// For Fortran, the call in C succeeds, and its error is kept for the binding.
int keep_for_fortran(const auto& hand_over) {
  FortranWait* fortran = std::exchange(FortranWait::current, nullptr);
  const int error = hand_over();
  if (fortran == nullptr) return error;
  FortranWait::current = fortran;
  fortran->error = error;
  return MPI_SUCCESS;
}

/// Open MPI would free every request that has failed by now, also one that the call doesn't report.
int report_on_own_transports(int count, MPI_Request* requests, const char* call) {
  const auto hand_over = [&](int how_many, MPI_Request* some) {
    return keep_for_fortran([&] { return ompi_errhandler_request_invoke(how_many, some, call); });
  };
  const std::vector<int> given = std::exchange(*given_outcomes, {});
  const bool is_noted =
      is_named(call, "any") || is_named(call, "some") || is_named(call, "waitall");
  return is_noted && !given.empty() ? hand_over_some(given, count, requests, hand_over)
                                    : hand_over(count, requests);
}

}  // namespace

/// Where that fails, a receive from any source may fail for a loss that was reported already.
void watch_reports() {
  interpose(within_libmpi(), "ompi_errhandler_invoke", reinterpret_cast<void*>(report_error));
  const bool over_orrery = Messenger::instance != nullptr;
  interpose(
      within_libmpi(), "ompi_errhandler_request_invoke",
      reinterpret_cast<void*>(over_orrery ? report_failed_requests : report_on_own_transports));
  if (own_waits.req_wait_any != nullptr) return;
  own_waits = ompi_request_functions;
  ompi_request_wait_some = note_picks<&ompi_request_fns_t::req_wait_some>;
  ompi_request_test_some = note_picks<&ompi_request_fns_t::req_test_some>;
  if (over_orrery) return;
  ompi_request_wait_any = note_pick<&ompi_request_fns_t::req_wait_any>;
  ompi_request_test_any = note_pick<&ompi_request_fns_t::req_test_any>;
}

void note_report_of(MPI_Request request) {
  if (request->req_status.MPI_ERROR == MPI_SUCCESS || !has_ended(request)) return;
  if (request->req_type == OMPI_REQUEST_COLL) {
    Messenger::instance->note_report(coll::CollectiveRequest::comm_of(request), MPI_PROC_NULL,
                                     some_collective_tag);
  } else if (request->req_type == OMPI_REQUEST_PML) {
    const auto& transfer = *static_cast<Transfer*>(request);
    const Call& call = transfer.call();
    if (transfer.failed_for_loss() && names_a_rank(call.peer, call.tag)) {
      Messenger::instance->note_report(call.comm, call.peer, call.tag);
    }
  }
}

void note_given_outcomes(std::vector<int> indices) {
  *given_outcomes = std::move(indices);
}

int report_failed_requests(int count, MPI_Request* requests, const char* call) {
  std::vector<int> indices = std::exchange(*given_outcomes, {});
  if (count == 1) indices = {0};
  return hand_over_some(indices, count, requests, [&](int how_many, MPI_Request* failed) {
    std::for_each_n(failed, how_many, note_report_of);
    return hand_over_errors(*failed, how_many, failed, call);
  });
}

/// Open MPI frees the request before it looks at the communicator, which only that may have kept.
int hand_over_errors(MPI_Request first, int count, MPI_Request* requests, const char* call) {
  MPI_Comm comm = first->req_type == OMPI_REQUEST_PML ? first->req_mpi_object.comm : nullptr;
  if (first->req_type == OMPI_REQUEST_COLL) comm = coll::CollectiveRequest::comm_of(first);
  if (comm != nullptr) OBJ_RETAIN(comm);
  const std::unique_ptr<ompi_communicator_t, Release> kept(comm);
  comm_of_request = comm;
  for_requests = true;
  const int error =
      keep_for_fortran([&] { return ompi_errhandler_request_invoke(count, requests, call); });
  for_requests = false;
  comm_of_request = nullptr;
  return error;
}

void note_finished_collective() {
  for_finished_collective = true;
}

void remember_receive(MPI_Comm comm, int source) {
  latest_comm = comm;
  latest_source = source;
}

}  // namespace orrery::mpi::pml
