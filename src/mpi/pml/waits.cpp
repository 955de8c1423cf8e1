#include "mpi/pml/waits.hpp"

#include <algorithm>
#include <numeric>
#include <span>
#include <thread>
#include <utility>

#include "mpi/exports.hpp"
#include "mpi/pml/await_success.hpp"
#include "mpi/pml/component.hpp"
#include "mpi/pml/fortran_waits.hpp"
#include "mpi/pml/reports.hpp"
#include "mpi/pml/waiter.hpp"

namespace orrery::mpi::pml {
namespace {

/// As Open MPI has them.
ompi_request_fns_t own{};

bool is_active(MPI_Request request) {
  return request->req_state != OMPI_REQUEST_INACTIVE;
}

bool is_over(MPI_Request request) {
  return is_active(request) && has_ended(request);
}

bool is_pending(MPI_Request request) {
  return is_active(request) && !has_ended(request);
}

Standing standing_of(MPI_Request request) {
  if (is_pending(request)) return Standing::pending;
  const bool failed = is_active(request) && request->req_status.MPI_ERROR != MPI_SUCCESS;
  return failed ? Standing::failed : Standing::succeeded;
}

int wait(MPI_Request* request, MPI_Status* status) {
  wait_until_ended(*request);
  return own.req_wait(request, status);
}

int test(MPI_Request* request, int* over, MPI_Status* status) {
  Transfer* transfer = is_pending(*request) ? as_transfer(*request) : nullptr;
  if (transfer == nullptr || !Messenger::instance->test(*transfer) || has_ended(transfer))
    return own.req_test(request, over, status);
  *over = 0;
  return OMPI_SUCCESS;
}

/// Returns once any of them is over, or once it is better to let Open MPI poll.
void wait_in_library(std::span<MPI_Request> requests) {
  if (Messenger::instance == nullptr) return;
  for (Waiter waiter; !Messenger::instance->must_poll();) {
    std::optional<Waiter::Source> source;
    for (MPI_Request request : requests) {
      if (!is_active(request)) continue;
      if (!source) source = Waiter::source_of(request);
      if (has_ended(request) || Waiter::source_of(request) != source) return;
    }
    if (!source || source == Waiter::Source::elsewhere) return;
    waiter.wait_for_any(*source);
  }
}

/// Returns the first that is over, or null if none is active. Open MPI would give each a pointer
/// into this thread's stack, and return while another thread that ends a second one still uses it.
MPI_Request* poll_beside_threads(std::span<MPI_Request> requests) {
  while (std::ranges::any_of(requests, is_active)) {
    if (const auto over = std::ranges::find_if(requests, is_over); over != requests.end())
      return &*over;
    opal_progress();
    if (std::ranges::none_of(requests, is_over)) std::this_thread::yield();
  }
  return nullptr;
}

int wait_for_one(std::size_t count, MPI_Request* requests, int* index, MPI_Status* status) {
  wait_in_library({requests, count});
  MPI_Request* over = opal_using_threads() ? poll_beside_threads({requests, count}) : nullptr;
  if (over == nullptr) return own.req_wait_any(count, requests, index, status);
  const int error = own.req_wait_any(1, over, index, status);
  *index = static_cast<int>(over - requests);
  return error;
}

int wait_for_some(std::size_t count, MPI_Request* requests, int* how_many, int* indices,
                  MPI_Status* statuses) {
  wait_in_library({requests, count});
  if (opal_using_threads() && poll_beside_threads({requests, count}) != nullptr)
    return own.req_test_some(count, requests, how_many, indices, statuses);
  return own.req_wait_some(count, requests, how_many, indices, statuses);
}

/// For when one of them has failed.
int give_outcomes(std::size_t count, MPI_Request* requests, MPI_Status* statuses) {
  std::vector<int> given;
  for (int index = 0; std::cmp_less(index, count); ++index) {
    MPI_Status* status = statuses == MPI_STATUSES_IGNORE ? MPI_STATUS_IGNORE : &statuses[index];
    int error = MPI_ERR_PENDING;
    if (!is_pending(requests[index])) {
      error = ompi_request_wait(&requests[index], status);
      given.push_back(index);
    }
    if (status != MPI_STATUS_IGNORE) status->MPI_ERROR = error;
  }
  note_given_outcomes(std::move(given));
  return MPI_ERR_IN_STATUS;
}

/// It returns at the first failure.
int wait_all(std::size_t count, MPI_Request* requests, MPI_Status* statuses) {
  Waiter waiter;
  const auto wait = [&](MPI_Request first) {
    // It takes many turns to find a failure among many requests, so those must then be short.
    Messenger::instance == nullptr || Messenger::instance->has_failed_any()
        ? opal_progress()
        : waiter.wait_for(first);
  };
  if (!await_success(std::span(requests, count), standing_of, wait))
    return give_outcomes(count, requests, statuses);
  // A generalized request may fail only now.
  const int error = own.req_wait_all(count, requests, statuses);
  if (error != OMPI_SUCCESS) {
    std::vector<int> all(count);
    std::iota(all.begin(), all.end(), 0);
    note_given_outcomes(std::move(all));
  }
  return error;
}

/// It too reports a failure while other requests are pending.
int test_all(std::size_t count, MPI_Request* requests, int* over, MPI_Status* statuses) {
  const std::span all(requests, count);
  if (std::ranges::any_of(all, is_pending)) opal_progress();
  *over = std::ranges::none_of(all, is_pending) ? 1 : 0;
  if (*over != 0) return wait_all(count, requests, statuses);
  const bool may_have_failed =
      Messenger::instance->has_failed_any() || Messenger::instance->companion != nullptr;
  if (!may_have_failed || std::ranges::find(all, Standing::failed, standing_of) == all.end())
    return OMPI_SUCCESS;
  if (FortranWait::current != nullptr) {
    FortranWait::current->has_pending = true;
    *over = 1;
  }
  return give_outcomes(count, requests, statuses);
}

int check_arguments(int count, const MPI_Request* requests, bool has_outputs, const char* call) {
  int error = MPI_SUCCESS;
  if (count < 0 || !has_outputs) {
    error = MPI_ERR_ARG;
  } else if (count > 0 &&
             (requests == nullptr || std::count(requests, requests + count, nullptr) != 0)) {
    error = MPI_ERR_REQUEST;
  }
  MPI_Comm world = MPI_COMM_WORLD;
  return error == MPI_SUCCESS ? error : OMPI_ERRHANDLER_INVOKE(world, error, call);
}

int report_nothing(int* index, MPI_Status* status) {
  if (index != nullptr) *index = MPI_UNDEFINED;
  if (status != MPI_STATUS_IGNORE) OMPI_COPY_STATUS(status, ompi_status_empty, false);
  return MPI_SUCCESS;
}

int wait_any(int count, MPI_Request* requests, int* index, MPI_Status* status) {
  constexpr const char* call = "MPI_Waitany";
  const int misuse = check_arguments(count, requests, count == 0 || index != nullptr, call);
  if (misuse != MPI_SUCCESS) return misuse;
  if (count == 0) return report_nothing(index, status);
  if (ompi_request_wait_any(count, requests, index, status) == OMPI_SUCCESS) return MPI_SUCCESS;
  return report_failed_requests(1, &requests[*index], call);
}

int test_any(int count, MPI_Request* requests, int* index, int* over, MPI_Status* status) {
  constexpr const char* call = "MPI_Testany";
  const bool has_outputs = over != nullptr && (count == 0 || index != nullptr);
  const int misuse = check_arguments(count, requests, has_outputs, call);
  if (!has_outputs || misuse != MPI_SUCCESS) return misuse;
  const std::span all(requests, count);
  *over = 1;
  if (std::ranges::none_of(all, is_active)) return report_nothing(index, status);
  if (std::ranges::none_of(all, is_over)) opal_progress();
  const auto found = std::ranges::find_if(all, is_over);
  if (found == all.end()) {
    *over = 0;
    *index = MPI_UNDEFINED;
    return MPI_SUCCESS;
  }
  *index = static_cast<int>(found - all.begin());
  if (ompi_request_wait(&*found, status) == OMPI_SUCCESS) return MPI_SUCCESS;
  return report_failed_requests(1, &*found, call);
}

/// Open MPI frees a request whose error it reports, so it is given a stand-in.
int report_and_keep(MPI_Request request, const char* call) {
  note_report_of(request);
  ompi_request_t stand_in{};
  stand_in.req_type = request->req_type;
  stand_in.req_status = request->req_status;
  stand_in.req_mpi_object = request->req_mpi_object;
  stand_in.req_free = [](MPI_Request*) -> int { return OMPI_SUCCESS; };
  MPI_Request handle = &stand_in;
  return hand_over_errors(request, 1, &handle, call);
}

int get_status(MPI_Request request, int* over, MPI_Status* status) {
  constexpr const char* call = "MPI_Request_get_status";
  const int misuse = check_arguments(1, &request, over != nullptr, call);
  if (over == nullptr || misuse != MPI_SUCCESS) return misuse;
  if (is_pending(request)) opal_progress();
  *over = is_pending(request) ? 0 : 1;
  if (*over == 0) return MPI_SUCCESS;
  if (!is_active(request)) return report_nothing(nullptr, status);
  if (request->req_type == OMPI_REQUEST_GEN) {
    ompi_grequest_invoke_query(request, &request->req_status);
  }
  if (status != MPI_STATUS_IGNORE) OMPI_COPY_STATUS(status, request->req_status, false);
  return report_and_keep(request, call);
}

bool is_of_window(MPI_Request request) {
  return request != nullptr && request->req_type == OMPI_REQUEST_WIN;
}

/// With threads, Open MPI's own waits for several requests may hang or crash once one has failed.
template <auto entry, auto mended, typename... Rest>
int wait_with_care(std::size_t count, MPI_Request* requests, Rest... rest) {
  const auto is_risky = [](MPI_Request request) {
    return is_of_window(request) || standing_of(request) == Standing::failed;
  };
  const bool needs_care = opal_using_threads() && std::any_of(requests, requests + count, is_risky);
  if (needs_care) return mended(count, requests, rest...);
  const int error = (own.*entry)(count, requests, rest...);
  // What an earlier wait has noted may never have been reported.
  if (error != OMPI_SUCCESS) note_given_outcomes({});
  return error;
}

constexpr auto get_status_with_care = [](auto original, MPI_Request request, int* over,
                                         MPI_Status* status) {
  return (is_of_window(request) ? get_status : original)(request, over, status);
};

}  // namespace

bool mend_waits_on_own_transports() {
  own = ompi_request_functions;
  ompi_request_wait_any = wait_with_care<&ompi_request_fns_t::req_wait_any, wait_for_one>;
  ompi_request_wait_some = wait_with_care<&ompi_request_fns_t::req_wait_some, wait_for_some>;
  ompi_request_wait_all = wait_with_care<&ompi_request_fns_t::req_wait_all, wait_all>;
  return wrap_exports({ORRERY_WRAPPER(PMPI_Request_get_status, get_status_with_care)});
}

bool take_over_waits() {
  own = ompi_request_functions;
  ompi_request_wait = wait;
  ompi_request_test = test;
  ompi_request_wait_any = wait_for_one;
  ompi_request_wait_some = wait_for_some;
  ompi_request_wait_all = wait_all;
  ompi_request_test_all = test_all;
  return redirect("PMPI_Waitany", reinterpret_cast<void*>(wait_any)) &&
         redirect("PMPI_Testany", reinterpret_cast<void*>(test_any)) &&
         redirect("PMPI_Request_get_status", reinterpret_cast<void*>(get_status));
}

void give_back_waits() {
  if (ompi_request_wait_all == wait_all) ompi_request_functions = own;
}

}  // namespace orrery::mpi::pml
