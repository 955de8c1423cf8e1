// Keeps the members of a handle apart in atomic mode where they have no side file, so that an
// access can still go around a program's lock. Each member has a lock, which is that of its part of
// an empty window. An access takes its own member's, and everybody's only in order to go around.
#include "mpi/io/take_over.hpp"

#include <map>
#include <mutex>
#include <optional>

#include "base/lasting.hpp"

namespace orrery::mpi::io {
namespace {

struct MemberLocks {
  /// It is null if no member may write, as they then need not be kept apart.
  MPI_Win window = nullptr;
  /// A loss during the making may have left some without it.
  bool all_have_it = false;
};

Lasting<std::map<const ompio_file_t*, MemberLocks>> by_handle;
std::mutex by_handle_mutex;

std::optional<MemberLocks> locks_of(const ompio_file_t& state) {
  const std::scoped_lock held(by_handle_mutex);
  const auto entry = by_handle->find(&state);
  return entry == by_handle->end() ? std::nullopt : std::optional(entry->second);
}

/// Returns nothing unless it has got the locks of all those members. It takes them in their order.
std::optional<int> under_locks(MPI_Win window, int type, int first, int end, const auto& access) {
  const ompi_osc_base_module_t& calls = *window->w_osc_module;
  int next = first;
  while (next < end && calls.osc_lock(type, next, 0, window) == OMPI_SUCCESS) ++next;
  const auto outcome = next == end ? std::optional(access()) : std::nullopt;
  while (next > first) calls.osc_unlock(--next, window);
  return outcome;
}

}  // namespace

void make_member_locks(ompio_file_t& state) {
  if (locks_of(state)) return;
  MPI_Comm comm = state.f_comm;
  int writes = (state.f_amode & MPI_MODE_RDONLY) == 0 ? 1 : 0;
  if (ORRERY_COLLECTIVE(allreduce, comm, MPI_IN_PLACE, &writes, 1, MPI_INT, MPI_MAX) !=
      OMPI_SUCCESS) {
    return;
  }
  MemberLocks locks;
  if (writes != 0) {
    const int error = ompi_win_create(nullptr, 0, 1, comm, &MPI_INFO_NULL->super, &locks.window);
    locks.all_have_it = agree_on(error, comm) == OMPI_SUCCESS;
    if (error != OMPI_SUCCESS) return;
  }
  const std::scoped_lock held(by_handle_mutex);
  (*by_handle)[&state] = locks;
}

void free_member_locks(const ompio_file_t& state) {
  std::unique_lock held(by_handle_mutex);
  const auto entry = by_handle->extract(&state);
  held.unlock();
  if (entry && entry.mapped().all_have_it) ompi_win_free(entry.mapped().window);
}

/// A lost member's lock can't be had, so the program's must then go away soon.
int under_member_locks(const ompio_file_t& state,
                       const std::function<int(AtProgramsLock)>& access) {
  using enum AtProgramsLock;
  const auto locks = locks_of(state);
  if (!locks) return access(wait);
  if (locks->window == nullptr) return access(go_around);
  const auto under_own_lock = [&] {
    return under_locks(locks->window, MPI_LOCK_SHARED, state.f_rank, state.f_rank + 1,
                       [&] { return access(fail); })
        .value_or(pml::error_of_loss);
  };
  const auto deadline = std::chrono::steady_clock::now() + patience_after_a_loss;
  if (const int outcome = under_own_lock(); outcome != held_by_a_program) return outcome;
  if (locks->all_have_it) {
    const auto outcome = under_locks(locks->window, MPI_LOCK_EXCLUSIVE, 0, state.f_size,
                                     [&] { return access(go_around); });
    if (outcome) return *outcome;
  }
  for (; std::chrono::steady_clock::now() < deadline; pause_between_tries()) {
    if (const int outcome = under_own_lock(); outcome != held_by_a_program) return outcome;
  }
  return pml::error_of_loss;
}

}  // namespace orrery::mpi::io
