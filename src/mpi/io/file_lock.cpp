#include "mpi/io/file_lock.hpp"

#include <unistd.h>

#include <algorithm>
#include <string>
#include <thread>

#include "base/proc_files.hpp"
#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::io {
namespace {

using Taken = tl::expected<RaisedLocks, int>;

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

/// A handle has this one from before it gets its lock until after it has given that up. So whatever
/// lock is in its way meanwhile is a program's.
FileLock turn_of(const FileLock& lock) {
  return image_of(lock, 1);
}

/// A rank has this one from before it gets the lock until after it has given that up.
FileLock mark_of(Rank holder, const FileLock& lock) {
  return image_of(lock, off_t{2} + holder.value);
}

FileLock own_mark(const FileLock& lock) {
  return mark_of(Rank(ompi_comm_rank(&ompi_mpi_comm_world.comm)), lock);
}

FileLock in_side_file(const FileLock& lock) {
  const auto shifted = [](off_t offset) { return FileLock::start_in_side_file + offset; };
  return {lock.side_descriptor, lock.type, shifted(lock.start),
          std::min(shifted(lock.end), FileLock::end_of_data)};
}

FileLock part_of(FileLock lock, off_t start, off_t end) {
  lock.start = start;
  lock.end = end;
  return lock;
}

struct flock request_for(const FileLock& lock, short type) {
  return {.l_type = type, .l_start = lock.start, .l_len = lock.end - lock.start};
}

/// Signs and marks are set with F_OFD_SETLK, so that one handle never removes another's.
int set(const FileLock& lock, int command, short type) {
  struct flock request = request_for(lock, type);
  if (::fcntl(lock.descriptor, command, &request) == 0) return MPI_SUCCESS;
  return errno == EAGAIN || errno == EACCES || errno == EINTR ? busy : MPI_ERR_IO;
}

/// F_GETLK leaves out the process's own locks, and F_OFD_GETLK the handle's.
std::optional<struct flock> find_obstacle(const FileLock& lock, int command, short type) {
  struct flock found = request_for(lock, type);
  if (::fcntl(lock.descriptor, command, &found) != 0 || found.l_type == F_UNLCK) return {};
  return found;
}

/// A program's lock on a whole file covers the signs and marks too.
bool is_a_programs(const struct flock& found) {
  return found.l_start < FileLock::end_of_data || found.l_len == 0;
}

bool meets_a_sign(const FileLock& lock) {
  const auto found = find_obstacle(sign_of_waiters(lock), F_GETLK, F_WRLCK);
  return found && !is_a_programs(*found);
}

/// Whether another handle has the same mark or turn. Where none can be set, the lock does without.
bool is_refused(const FileLock& image) {
  if (set(image, F_OFD_SETLK, image.type) != busy) return false;
  const auto found = find_obstacle(image, F_OFD_GETLK, image.type);
  return !found || !is_a_programs(*found);
}

int command_for(const FileLock& lock) {
  return lock.belongs_to_handle ? F_OFD_SETLK : F_SETLK;
}

FileLock overlap_of(const FileLock& lock, const struct flock& found) {
  const off_t end = found.l_len == 0 ? lock.end : found.l_start + found.l_len;
  return {lock.descriptor, found.l_type, std::max(lock.start, found.l_start),
          std::min(lock.end, end)};
}

/// The part of the lock that one of this process's own locks is in the way of.
std::optional<FileLock> find_own_obstacle(const FileLock& lock, OpenFileLocks& open_file_locks) {
  const auto found = find_obstacle(lock, F_OFD_GETLK, lock.type);
  if (!found) return {};
  if (found->l_pid != ::getpid()) {
    const std::vector<FileLock> parts = open_file_locks.in_the_way_of(lock);
    return parts.empty() ? std::nullopt : std::optional{parts.front()};
  }
  return overlap_of(lock, *found);
}

/// It fails if the program has two locks for reading there, as each keeps the other from rising.
int raise(const FileLock& own, const FileLock& lock, OpenFileLocks& open_file_locks) {
  const int outcome = set(own, command_for(own), F_WRLCK);
  if (outcome != busy) return outcome;
  const auto found = find_obstacle(own, own.belongs_to_handle ? F_OFD_GETLK : F_GETLK, F_WRLCK);
  if (!found) return busy;
  const auto parts = open_file_locks.in_the_way_of({lock.descriptor, F_WRLCK, own.start, own.end});
  const bool has_second = std::ranges::any_of(
      parts, [&](const FileLock& part) { return part.descriptor != own.descriptor; });
  return has_second || found->l_pid == ::getpid() ? MPI_ERR_IO : busy;
}

bool passes_programs_locks(const FileLock& lock) {
  return lock.at_programs_lock == AtProgramsLock::go_around;
}

/// A part of the lock that is refused, and that it can do without. A lock of the process's own
/// keeps the others out there instead, or else what keeps the handle's members apart does.
tl::expected<FileLock, int> excuse_a_part(const FileLock& lock, OpenFileLocks& open_file_locks,
                                          RaisedLocks& raised) {
  if (const auto own = find_own_obstacle(lock, open_file_locks)) {
    if (own->type != F_RDLCK) return *own;
    const int outcome = raise(*own, lock, open_file_locks);
    if (outcome == MPI_SUCCESS) return raised.emplace_back(*own);
    if (outcome == busy && passes_programs_locks(lock)) return *own;
    return tl::unexpected(outcome);
  }
  if (!passes_programs_locks(lock)) return tl::unexpected(busy);
  const auto found = find_obstacle(lock, F_OFD_GETLK, lock.type);
  if (!found) return tl::unexpected(busy);
  return overlap_of(lock, *found);
}

/// The system would refuse the bytes that a program has locked.
int set_around_obstacles(const FileLock& lock, OpenFileLocks& open_file_locks,
                         RaisedLocks& raised) {
  if (lock.start == lock.end) return MPI_SUCCESS;
  if (const int outcome = set(lock, F_OFD_SETLK, lock.type); outcome != busy) return outcome;
  const auto gap = excuse_a_part(lock, open_file_locks, raised);
  if (!gap) return gap.error();
  const int outcome =
      set_around_obstacles(part_of(lock, lock.start, gap->start), open_file_locks, raised);
  if (outcome != MPI_SUCCESS) return outcome;
  return set_around_obstacles(part_of(lock, gap->end, lock.end), open_file_locks, raised);
}

int set_for_handle(const FileLock& lock, OpenFileLocks& open_file_locks, RaisedLocks& raised) {
  if (is_refused(turn_of(lock))) return busy;
  const int outcome = set_around_obstacles(lock, open_file_locks, raised);
  return outcome == busy && lock.at_programs_lock == AtProgramsLock::fail ? held_by_a_program
                                                                          : outcome;
}

/// Another thread may have given it up meanwhile.
bool lower(const FileLock& raised, const FileLock& lock) {
  OpenFileLocks open_file_locks;
  const auto left =
      find_own_obstacle({lock.descriptor, F_RDLCK, raised.start, raised.end}, open_file_locks);
  return !left || set(*left, command_for(*left), F_RDLCK) == MPI_SUCCESS;
}

bool unlock(const FileLock& lock, const RaisedLocks& raised) {
  bool released = set(lock, command_for(lock), F_UNLCK) == MPI_SUCCESS;
  for (const FileLock& own : raised) released &= lower(own, lock);
  if (lock.belongs_to_handle) set(turn_of(lock), F_OFD_SETLK, F_UNLCK);
  set(own_mark(lock), F_OFD_SETLK, F_UNLCK);
  return released;
}

/// Open MPI's own transports see no losses, so there it waits as Open MPI would.
std::vector<Rank> lost_ranks() {
  return pml::Messenger::instance != nullptr ? pml::Messenger::instance->lost_ranks()
                                             : std::vector<Rank>();
}

/// The system names a holder only on this host, and not for a lock of an open file. A rank's
/// children pass for that rank.
bool may_be_rank(pid_t holder, Rank rank) {
  if (holder <= 0) return true;
  constexpr std::string_view name = "PMIX_RANK=";
  for (const std::string& entry : proc::entries_of(proc::open("/proc/{}/environ", holder))) {
    if (entry.starts_with(name)) return entry.substr(name.size()) == std::to_string(rank.value);
  }
  return true;
}

/// A program's lock on the whole file hides the marks. It may be a lost rank's, unless that is dead
/// or the holder is known to be another.
bool is_a_lost_ranks(const FileLock& lock) {
  return std::ranges::any_of(lost_ranks(), [&](Rank rank) {
    const auto found = find_obstacle(mark_of(rank, lock), F_GETLK, lock.type);
    if (!found || !is_a_programs(*found)) return found.has_value();
    return !pml::Messenger::instance->has_died(rank) && may_be_rank(found->l_pid, rank);
  });
}

/// A program's lock doesn't count against a handle, as it may be this rank's own that is awaited.
bool is_held(const FileLock& lock) {
  const auto found = find_obstacle(lock.belongs_to_handle ? turn_of(lock) : lock, F_GETLK, F_WRLCK);
  return found && !(lock.belongs_to_handle && is_a_programs(*found));
}

/// After a loss, both the waiter and the holder may be stopped.
void give_way(const FileLock& lock, Clock::time_point doubtful_from) {
  for (int chances = 0; chances < chances_of_a_waiter; pause_between_tries()) {
    if (!meets_a_sign(lock)) return;
    if (Clock::now() >= doubtful_from && !lost_ranks().empty()) return;
    if (!is_held(lock)) ++chances;
  }
}

Taken try_lock(const FileLock& lock, OpenFileLocks& open_file_locks) {
  if (is_refused(own_mark(lock))) return tl::unexpected(busy);
  RaisedLocks raised;
  const int outcome = lock.belongs_to_handle ? set_for_handle(lock, open_file_locks, raised)
                                             : set(lock, F_SETLK, lock.type);
  if (outcome == MPI_SUCCESS) return raised;
  if (lock.belongs_to_handle) unlock(lock, raised);
  set(own_mark(lock), F_OFD_SETLK, F_UNLCK);
  return tl::unexpected(outcome);
}

bool is_busy(const Taken& taken) {
  return !taken && taken.error() == busy;
}

Taken await_lock(const FileLock& lock, OpenFileLocks& open_file_locks, MPI_Comm comm,
                 Clock::time_point doubtful_from) {
  for (;;) {
    set(sign_of_waiters(lock), F_OFD_SETLK, F_RDLCK);
    pause_between_tries();
    if (Taken taken = try_lock(lock, open_file_locks); !is_busy(taken)) return taken;
    if (Clock::now() >= doubtful_from && is_a_lost_ranks(lock)) {
      pml::Messenger::instance->note_report(comm, MPI_PROC_NULL, pml::some_collective_tag);
      return tl::unexpected(pml::error_of_loss);
    }
  }
}

Taken lock_in_turn(const FileLock& lock, MPI_Comm comm, Clock::time_point doubtful_from) {
  OpenFileLocks open_file_locks;
  give_way(lock, doubtful_from);
  if (Taken taken = try_lock(lock, open_file_locks); !is_busy(taken)) return taken;
  Taken taken = await_lock(lock, open_file_locks, comm, doubtful_from);
  set(sign_of_waiters(lock), F_OFD_SETLK, F_UNLCK);
  return taken;
}

bool unlock_side_file(const FileLock& lock) {
  return lock.side_descriptor < 0 || unlock(in_side_file(lock), {});
}

}  // namespace

void pause_between_tries() {
  opal_progress();
  std::this_thread::sleep_for(100us);
}

Taken take_lock(const FileLock& lock, MPI_Comm comm) {
  const auto doubtful_from = Clock::now() + patience_after_a_loss;
  if (lock.side_descriptor >= 0) {
    if (Taken first = lock_in_turn(in_side_file(lock), comm, doubtful_from); !first) return first;
  }
  begin_use_of(lock.descriptor);
  Taken taken = lock_in_turn(lock, comm, doubtful_from);
  if (taken) return taken;
  end_use_of(lock.descriptor);
  unlock_side_file(lock);
  return taken;
}

bool release_lock(const FileLock& lock, const RaisedLocks& raised) {
  const bool released = unlock(lock, raised);
  end_use_of(lock.descriptor);
  return unlock_side_file(lock) && released;
}

}  // namespace orrery::mpi::io
