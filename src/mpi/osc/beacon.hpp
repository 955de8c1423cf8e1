// A page on which a process shows the others of its machine that it is alive.
#pragma once

#include <linux/futex.h>
#include <pthread.h>

#include "mpi/osc/memory.hpp"

namespace orrery::mpi::osc {

class Beacon {
 public:
  /// Nothing if this process can't take part in accesses in place.
  static std::optional<Beacon> make();
  /// Another process's.
  static std::optional<Beacon> find(const FileHandle& handle);

  [[nodiscard]] FileHandle handle() const { return FileHandle::of(file_); }
  [[nodiscard]] pid_t process() const { return page().process; }

  /// It shines until this thread puts it out, or the kernel does at the thread's end.
  void light() { ::pthread_mutex_lock(&page().life); }
  void put_out() { ::pthread_mutex_unlock(&page().life); }
  [[nodiscard]] bool is_lit() const {
    return (__atomic_load_n(&page().life.__data.__lock, __ATOMIC_ACQUIRE) & FUTEX_TID_MASK) != 0;
  }

 private:
  struct Page {
    pthread_mutex_t life;
    pid_t process;
  };

  Beacon(Descriptor file, Mapping mapping) : file_(std::move(file)), mapping_(std::move(mapping)) {}
  [[nodiscard]] Page& page() const { return *reinterpret_cast<Page*>(mapping_.start()); }

  Descriptor file_;  ///< Only its maker keeps this.
  Mapping mapping_;
};

}  // namespace orrery::mpi::osc
