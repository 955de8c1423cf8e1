// Notices that the program has put the fault guard out of action, by installing a handler of its
// own or by blocking the signals in a thread. The kernel then checks each buffer before its use.
//
// Only system calls tell. A thread asks after each call that may have done either
// (signal_calls.hpp), and once in each tick of the coarse clock for those that bypass the C
// library.
#pragma once

#include <array>

#include "base/bytes.hpp"
#include "base/coarse_clock.hpp"
#include "ipc/memory_map.hpp"
#include "rank/memory/signal_calls.hpp"

namespace orrery::rank {

class GuardWatch {
 public:
  /// To be called before the guarded accesses to a buffer of the program's.
  void note_buffer() {
    checked_pages_ = {};
    if (!signal_calls_are_wrapped.load(std::memory_order_relaxed) ||
        mask_has_changed.load(std::memory_order_relaxed) ||
        handler_changes.load(std::memory_order_relaxed) != known_handler_changes_ ||
        coarse_now() != asked_at_)
      has_asked_ = false;
  }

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
  std::uint64_t known_handler_changes_ = 0;
  Instant asked_at_;
  /// By use. They spare a layout's short blocks a system call each.
  std::array<std::uintptr_t, 2> checked_pages_{};
};

[[gnu::tls_model("initial-exec")]] extern constinit thread_local GuardWatch guard_watch;

}  // namespace orrery::rank
