// Open MPI's table of calls for a window. It has checked the arguments, and dealt with
// MPI_PROC_NULL, except for a flush.
#include "mpi/osc/module.hpp"

#include <algorithm>
#include <numeric>

#include "mpi/told_loss.hpp"

namespace orrery::mpi::osc {
namespace {

Module& module_of(MPI_Win handle) {
  return *static_cast<Module*>(handle->w_osc_module);
}

Window& of(MPI_Win handle) {
  return *module_of(handle).window;
}

/// `request` is null for the calls that have none.
int perform(Access access, MPI_Win handle, MPI_Request* request = nullptr) {
  if (request == nullptr) return of(handle).access(access);
  access.request = WindowRequest::make(handle);
  *request = access.request;
  const int error = of(handle).access(access);
  if (error != MPI_SUCCESS) {
    access.request->complete();
    ompi_request_free(request);
  }
  return error;
}

/// Programs poll with such requests too.
int end_at_once(MPI_Win handle, MPI_Request* request) {
  if (request == nullptr) return MPI_SUCCESS;
  *request = &ompi_request_empty;
  return of(handle).flush(MPI_PROC_NULL);
}

int accumulate(const void* operand, int operand_count, MPI_Datatype operand_type, int rank,
               std::ptrdiff_t displacement, int count, MPI_Datatype type, MPI_Op op, MPI_Win handle,
               MPI_Request* request) {
  return perform({{rank, displacement, count, type}, op, {operand, operand_count, operand_type}},
                 handle, request);
}

int put(const void* data, int data_count, MPI_Datatype data_type, int rank,
        std::ptrdiff_t displacement, int count, MPI_Datatype type, MPI_Win handle,
        MPI_Request* request) {
  if (data_type == type && data_count == count &&
      of(handle).try_to_copy({rank, displacement, count, type}, const_cast<void*>(data), false)) {
    return end_at_once(handle, request);
  }
  return perform({.target = {rank, displacement, count, type},
                  .op = MPI_REPLACE,
                  .operand = {data, data_count, data_type},
                  .is_atomic = false},
                 handle, request);
}

int get_accumulate(const void* operand, int operand_count, MPI_Datatype operand_type, void* result,
                   int result_count, MPI_Datatype result_type, int rank,
                   std::ptrdiff_t displacement, int count, MPI_Datatype type, MPI_Op op,
                   MPI_Win handle, MPI_Request* request) {
  return perform({{rank, displacement, count, type},
                  op,
                  {operand, operand_count, operand_type},
                  Buffer{result, result_count, result_type}},
                 handle, request);
}

int get(void* result, int result_count, MPI_Datatype result_type, int rank,
        std::ptrdiff_t displacement, int count, MPI_Datatype type, MPI_Win handle,
        MPI_Request* request) {
  if (result_type == type && result_count == count &&
      of(handle).try_to_copy({rank, displacement, count, type}, result, true)) {
    return end_at_once(handle, request);
  }
  return perform({.target = {rank, displacement, count, type},
                  .result = Buffer{result, result_count, result_type},
                  .is_atomic = false},
                 handle, request);
}

int fetch_and_op(const void* operand, void* result, MPI_Datatype type, int rank,
                 std::ptrdiff_t displacement, MPI_Op op, MPI_Win handle) {
  return get_accumulate(operand, 1, type, result, 1, type, rank, displacement, 1, type, op, handle,
                        nullptr);
}

int compare_and_swap(const void* value, const void* expected, void* result, MPI_Datatype type,
                     int rank, std::ptrdiff_t displacement, MPI_Win handle) {
  return perform({{rank, displacement, 1, type},
                  MPI_REPLACE,
                  {value, 1, type},
                  Buffer{result, 1, type},
                  Buffer{expected, 1, type}},
                 handle);
}

/// Calls `begin` with the ranks that the group's members have in the window.
int begin_epoch(int (Window::*begin)(std::vector<int>), MPI_Group group, MPI_Win handle) {
  std::vector<int> in_group(ompi_group_size(group));
  std::iota(in_group.begin(), in_group.end(), 0);
  std::vector<int> ranks(in_group.size());
  ompi_group_translate_ranks(group, static_cast<int>(ranks.size()), in_group.data(),
                             handle->w_group, ranks.data());
  if (std::ranges::count(ranks, MPI_UNDEFINED) != 0) return MPI_ERR_GROUP;
  return (of(handle).*begin)(std::move(ranks));
}

int query_shared(MPI_Win handle, int rank, std::size_t* size, int* unit, void* start) {
  const std::vector<SharedPart>& parts = module_of(handle).shared_parts;
  if (parts.empty()) return MPI_ERR_RMA_FLAVOR;
  const auto first_used = std::ranges::find_if(parts, &SharedPart::size);
  const SharedPart& part = rank != MPI_PROC_NULL       ? parts[rank]
                           : first_used != parts.end() ? *first_used
                                                       : parts.front();
  *size = part.size;
  *unit = part.unit;
  *static_cast<void**>(start) = part.start;
  return MPI_SUCCESS;
}

/// MPI_Finalize frees what the program has left, in an order that differs from rank to rank. After
/// a failure Open MPI keeps the handle, so the module stays too.
int free_window(MPI_Win handle) {
  const bool finalizing = ompi_mpi_state >= OMPI_MPI_STATE_FINALIZE_PAST_COMM_SELF_DESTRUCT;
  const int error = finalizing ? MPI_SUCCESS : of(handle).finish();
  of(handle).close(finalizing ? !have_all_finalized : error != MPI_SUCCESS);
  module_of(handle).region.reset();
  if (error == MPI_SUCCESS && !finalizing) of(handle).remove_header(module_of(handle).header);
  if (error == MPI_SUCCESS) delete &module_of(handle);
  return error;
}

}  // namespace

bool Module::is_in(MPI_Win handle) {
  return handle->w_osc_module->osc_free == free_window;
}

// MPI asks less of a local flush, but libraries count on what it covers having arrived.
Module::Module()
    : ompi_osc_base_module_t{
          .osc_win_shared_query = query_shared,
          .osc_win_attach = [](MPI_Win handle, void* start,
                               std::size_t length) { return of(handle).attach(start, length); },
          .osc_win_detach = [](MPI_Win handle,
                               const void* start) { return of(handle).detach(start); },
          .osc_free = free_window,
          .osc_put = [](auto... all) { return put(all..., nullptr); },
          .osc_get = [](auto... all) { return get(all..., nullptr); },
          .osc_accumulate = [](auto... all) { return accumulate(all..., nullptr); },
          .osc_compare_and_swap = compare_and_swap,
          .osc_fetch_and_op = fetch_and_op,
          .osc_get_accumulate = [](auto... all) { return get_accumulate(all..., nullptr); },
          .osc_rput = put,
          .osc_rget = get,
          .osc_raccumulate = accumulate,
          .osc_rget_accumulate = get_accumulate,
          .osc_fence = [](int assertions, MPI_Win handle) { return of(handle).fence(assertions); },
          .osc_start = [](MPI_Group group, int,
                          MPI_Win handle) { return begin_epoch(&Window::start, group, handle); },
          .osc_complete = [](MPI_Win handle) { return of(handle).complete(); },
          .osc_post = [](MPI_Group group, int,
                         MPI_Win handle) { return begin_epoch(&Window::post, group, handle); },
          .osc_wait = [](MPI_Win handle) { return of(handle).wait(); },
          .osc_test = [](MPI_Win handle, int* over) { return of(handle).test(over); },
          .osc_lock =
              [](int type, int rank, int assertions, MPI_Win handle) {
                const Mode mode = type == MPI_LOCK_SHARED ? Mode::shared : Mode::exclusive;
                return of(handle).lock(rank, mode, assertions);
              },
          .osc_unlock = [](int rank, MPI_Win handle) { return of(handle).unlock(rank); },
          .osc_lock_all = [](int assertions,
                             MPI_Win handle) { return of(handle).lock_all(assertions); },
          .osc_unlock_all = [](MPI_Win handle) { return of(handle).unlock_all(); },
          .osc_sync = [](MPI_Win) { return Window::sync(); },
          .osc_flush = [](int rank, MPI_Win handle) { return of(handle).flush(rank); },
          .osc_flush_all = [](MPI_Win handle) { return of(handle).flush_all(); },
          .osc_flush_local = [](int rank, MPI_Win handle) { return of(handle).flush(rank); },
          .osc_flush_local_all = [](MPI_Win handle) { return of(handle).flush_all(); },
      } {}

}  // namespace orrery::mpi::osc
