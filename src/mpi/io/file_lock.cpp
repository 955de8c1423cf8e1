#include "mpi/io/file_lock.hpp"

#include <algorithm>
#include <thread>

#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::io {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// A lost rank that still runs has this long to give up its lock.
constexpr auto patience = 2s;

/// A waiter that has missed a free lock this often may be stopped, and is overtaken.
constexpr int chances_of_a_waiter = 20;

/// The bytes beyond the data are divided into zones, each an image of the file's start. Its last
/// byte stands for the rest of the file.
constexpr off_t zone_length = off_t{1} << 40;

constexpr int busy = OMPI_ERR_RESOURCE_BUSY;

FileLock image_of(const FileLock& lock, off_t zone) {
  const off_t base = FileLock::end_of_data + zone * zone_length;
  return {lock.descriptor, lock.type, base + std::min(lock.start, zone_length - 1),
          base + std::min(lock.end, zone_length)};
}

/// Whoever waits for the lock has this one meanwhile.
FileLock sign_of_waiters(const FileLock& lock) {
  return image_of(lock, 0);
}

/// A rank has this one from before it gets the lock until after it has given that up.
FileLock mark_of(Rank holder, const FileLock& lock) {
  return image_of(lock, off_t{1} + holder.value);
}

FileLock own_mark(const FileLock& lock) {
  return mark_of(Rank(ompi_comm_rank(&ompi_mpi_comm_world.comm)), lock);
}

struct flock request_for(const FileLock& lock, short type) {
  struct flock request {};
  request.l_type = type;
  request.l_start = lock.start;
  request.l_len = lock.end - lock.start;
  return request;
}

/// Signs and marks are set with F_OFD_SETLK, so that one handle never removes another's.
int set(const FileLock& lock, int command, short type) {
  struct flock request = request_for(lock, type);
  if (::fcntl(lock.descriptor, command, &request) == 0) return MPI_SUCCESS;
  return errno == EAGAIN || errno == EACCES || errno == EINTR ? busy : MPI_ERR_IO;
}

bool would_block(const FileLock& lock, short type) {
  struct flock request = request_for(lock, type);
  return ::fcntl(lock.descriptor, F_OFD_GETLK, &request) == 0 && request.l_type != F_UNLCK;
}

/// The default path sees no losses, so it waits as Open MPI would.
std::vector<Rank> lost_ranks() {
  return pml::Messenger::instance != nullptr ? pml::Messenger::instance->lost_ranks()
                                             : std::vector<Rank>();
}

bool is_a_lost_ranks(const FileLock& lock) {
  return std::ranges::any_of(
      lost_ranks(), [&](Rank rank) { return would_block(mark_of(rank, lock), lock.type); });
}

void pause() {
  opal_progress();
  std::this_thread::sleep_for(100us);
}

/// After a loss, both the waiter and the holder may be stopped.
void give_way(const FileLock& lock, Clock::time_point doubtful_from) {
  for (int chances = 0; chances < chances_of_a_waiter; pause()) {
    if (!would_block(sign_of_waiters(lock), F_WRLCK)) return;
    if (Clock::now() >= doubtful_from && !lost_ranks().empty()) return;
    if (!would_block(lock, F_WRLCK)) ++chances;
  }
}

/// A system that has no marks still gives the lock.
int try_lock(const FileLock& lock) {
  if (set(own_mark(lock), F_OFD_SETLK, lock.type) == busy) return busy;
  const int outcome = set(lock, F_SETLK, lock.type);
  if (outcome != MPI_SUCCESS) set(own_mark(lock), F_OFD_SETLK, F_UNLCK);
  return outcome;
}

int await_lock(const FileLock& lock, MPI_Comm comm, Clock::time_point doubtful_from) {
  for (;;) {
    set(sign_of_waiters(lock), F_OFD_SETLK, F_RDLCK);
    pause();
    if (const int outcome = try_lock(lock); outcome != busy) return outcome;
    if (Clock::now() >= doubtful_from && is_a_lost_ranks(lock)) {
      pml::Messenger::instance->note_report(comm, MPI_PROC_NULL, pml::some_collective_tag);
      return pml::error_of_loss;
    }
  }
}

}  // namespace

int take_lock(const FileLock& lock, MPI_Comm comm) {
  const auto doubtful_from = Clock::now() + patience;
  give_way(lock, doubtful_from);
  if (const int outcome = try_lock(lock); outcome != busy) return outcome;
  const int outcome = await_lock(lock, comm, doubtful_from);
  set(sign_of_waiters(lock), F_OFD_SETLK, F_UNLCK);
  return outcome;
}

bool release_lock(const FileLock& lock) {
  const bool released = set(lock, F_SETLK, F_UNLCK) == MPI_SUCCESS;
  set(own_mark(lock), F_OFD_SETLK, F_UNLCK);
  return released;
}

}  // namespace orrery::mpi::io
