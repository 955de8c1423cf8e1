// A file in which a process shows the others of its machine that it is alive. It also has its
// inbox, and the headers of its windows, which so cost no system call.
#pragma once

#include <linux/futex.h>
#include <pthread.h>

#include <map>

#include "mpi/osc/header.hpp"
#include "mpi/osc/memory.hpp"
#include "mpi/osc/parcel_rings.hpp"

namespace orrery::mpi::osc {

class Beacon {
 public:
  /// Nothing if this process can't take part in accesses in place.
  static std::optional<Beacon> make();
  /// Another process's.
  static std::optional<Beacon> find(const FileHandle& handle);

  [[nodiscard]] FileHandle handle() const { return FileHandle::of(file_); }
  [[nodiscard]] pid_t process() const { return page().process; }
  [[nodiscard]] Inbox& inbox() const { return page().inbox; }

  /// It shines until this thread puts it out, or the kernel does at the thread's end.
  void light() { ::pthread_mutex_lock(&page().life); }
  void put_out() { ::pthread_mutex_unlock(&page().life); }
  [[nodiscard]] bool is_lit() const {
    return (__atomic_load_n(&page().life.__data.__lock, __ATOMIC_ACQUIRE) & FUTEX_TID_MASK) != 0;
  }

  /// Returns the offset of a new header, or 0 if there is no room.
  std::size_t add_header(std::size_t places, std::uint64_t window);
  /// No other process may write to it any more.
  void remove_header(std::size_t offset);
  [[nodiscard]] Header& header_at(std::size_t offset) const {
    return *reinterpret_cast<Header*>(mapping_.start() + offset);
  }

 private:
  static constexpr std::size_t length = 24 << 20;

  struct Page {
    pthread_mutex_t life;
    pid_t process;
    Inbox inbox;
  };

  Beacon(Descriptor file, Mapping mapping);
  [[nodiscard]] Page& page() const { return *reinterpret_cast<Page*>(mapping_.start()); }

  Descriptor file_;  ///< Only its maker keeps this.
  Mapping mapping_;
  std::size_t used_ = sizeof(Page);
  std::multimap<std::size_t, std::size_t>
      vacant_;  ///< The offsets of old headers, by their places.
};

}  // namespace orrery::mpi::osc
