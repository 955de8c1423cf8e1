#include "mpi/io/file_lock.hpp"

#include <linux/kcmp.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <mutex>
#include <set>
#include <sstream>
#include <string>

#include "base/classic_text.hpp"
#include "base/lasting.hpp"
#include "base/proc_files.hpp"

namespace orrery::mpi::io {
namespace {

std::mutex use_mutex;
Lasting<std::multiset<int>> in_use;

bool is_same_file(int one, int other) {
  struct stat first {};
  struct stat second {};
  return ::fstat(one, &first) == 0 && ::fstat(other, &second) == 0 &&
         first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

/// False also where the system won't tell.
bool is_duplicate(int one, int other) {
  return ::syscall(SYS_kcmp, ::getpid(), ::getpid(), KCMP_FILE, one, other) == 0;
}

std::vector<int> other_descriptors_of(int descriptor) {
  std::vector<int> found;
  for (const int other : proc::numbers_in("/proc/self/fd")) {
    if (other == descriptor || !is_same_file(other, descriptor)) continue;
    const auto has_its_locks = [&](int earlier) { return is_duplicate(earlier, other); };
    if (std::ranges::none_of(found, has_its_locks)) found.push_back(other);
  }
  return found;
}

/// A line is like "lock: 1: OFDLCK ADVISORY WRITE -1 08:01:77 0 EOF", and names the last byte.
std::vector<FileLock> locks_of(int descriptor) {
  std::vector<FileLock> locks;
  std::ifstream lines("/proc/self/fdinfo/" + std::to_string(descriptor));
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words = classic_stream(line);
    std::string unused;
    std::string kind;
    std::string type;
    off_t first = 0;
    words >> unused >> unused >> kind >> unused >> type >> unused >> unused >> first;
    if (!words || kind != "OFDLCK") continue;
    off_t last = 0;
    const bool ends = words >> last && last < FileLock::end_of_data;
    locks.push_back({.descriptor = descriptor,
                     .type = type == "READ" ? short{F_RDLCK} : short{F_WRLCK},
                     .start = first,
                     .end = ends ? last + 1 : FileLock::end_of_data,
                     .belongs_to_handle = true});
  }
  return locks;
}

}  // namespace

void begin_use_of(int descriptor) {
  const std::lock_guard held(use_mutex);
  in_use->insert(descriptor);
}

void end_use_of(int descriptor) {
  const std::lock_guard held(use_mutex);
  in_use->extract(descriptor);
}

std::vector<FileLock> OpenFileLocks::in_the_way_of(const FileLock& lock) {
  if (!descriptors_) descriptors_ = other_descriptors_of(lock.descriptor);
  std::vector<FileLock> parts;
  const std::lock_guard held(use_mutex);
  for (const int descriptor : *descriptors_) {
    // The number may have gone to another file meanwhile.
    if (in_use->contains(descriptor) || !is_same_file(descriptor, lock.descriptor)) continue;
    for (FileLock part : locks_of(descriptor)) {
      part.start = std::max(part.start, lock.start);
      part.end = std::min(part.end, lock.end);
      const bool conflicts = part.type == F_WRLCK || lock.type == F_WRLCK;
      if (conflicts && part.start < part.end) parts.push_back(part);
    }
  }
  return parts;
}

}  // namespace orrery::mpi::io
