// Notices that the program has put the fault guard out of action, by installing a handler of its
// own or by blocking the signals in a thread. The kernel then checks each buffer before its use.
//
// Only system calls tell, and the program may do either at any time, so a thread asks before each
// use of a buffer.
#pragma once

#include <array>

#include "base/bytes.hpp"
#include "ipc/memory_map.hpp"

namespace orrery::rank {

class GuardWatch {
 public:
  /// To be called before the guarded accesses to a buffer of the program's.
  void note_buffer() { has_asked_ = false; }

  /// False if an access to those bytes would fault while the guard is out of action.
  [[nodiscard]] bool allows(ByteView bytes, ipc::Use use) {
    if (bytes.empty()) return true;
    if (!has_asked_) ask();
    return !is_unguarded_ || check(bytes, use);
  }

 private:
  void ask();
  bool check(ByteView bytes, ipc::Use use);

  bool has_asked_ = false;
  bool is_unguarded_ = false;
  /// By use. They spare a layout's short blocks a system call each.
  std::array<std::uintptr_t, 2> checked_pages_{};
};

[[gnu::tls_model("initial-exec")]] extern constinit thread_local GuardWatch guard_watch;

}  // namespace orrery::rank
