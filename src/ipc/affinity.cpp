#include "ipc/affinity.hpp"

#include <dirent.h>
#include <fmt/format.h>
#include <sys/syscall.h>

#include <cstdlib>

#include "base/proc_files.hpp"
#include "ipc/cores.hpp"

namespace orrery::ipc {

ProcessThreads::ProcessThreads(pid_t process) : folder_(proc::open("/proc/{}/task", process)) {}

void ProcessThreads::for_each(absl::FunctionRef<void(pid_t)> visit) const {
  ::lseek(folder_.get(), 0, SEEK_SET);
  alignas(dirent64) std::array<char, 2 * kibibyte> buffer;
  for (ssize_t length = 0; (length = ::getdents64(folder_.get(), &buffer, sizeof(buffer))) > 0;) {
    for (ssize_t offset = 0; offset < length;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&buffer[offset]);
      if (const long thread = std::strtol(entry->d_name, nullptr, 10); thread > 0)
        visit(static_cast<pid_t>(thread));
      offset += entry->d_reclen;
    }
  }
}

/// The kernel takes only a number for the thread, so the last call before asks whose that is. The
/// call is raw, since the C library's would count as the program's own.
void ProcessThreads::move(pid_t thread, const CoreSet& from, const CoreSet& to) const {
  const auto mask = std::bit_cast<cpu_set_t>(to);
  if (cores_of(thread) == from &&
      ::faccessat(folder_.get(), fmt::format_int(thread).c_str(), F_OK, 0) == 0) {
    ::syscall(SYS_sched_setaffinity, thread, sizeof(mask), &mask);
  }
}

void Affinity::go_home() const {
  if (taken.load().none() || is_pinned != 0) return;
  const ProcessThreads threads(::getpid());
  threads.for_each([&](pid_t thread) {
    for (const SharedCoreSet* away : {&left, &taken})
      threads.move(thread, away->load(), home.load());
  });
}

}  // namespace orrery::ipc
