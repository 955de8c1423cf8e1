// Notices that the program has put the fault guard out of action, by installing a handler of its
// own or by blocking the signals in a thread. The kernel then checks each buffer before its use.
//
// Only system calls tell, so a thread asks once in each tick of the coarse clock, and for a bounded
// number of buffers that it has not used lately.
#pragma once

#include <array>
#include <utility>

#include "base/bytes.hpp"
#include "base/coarse_clock.hpp"
#include "ipc/memory_map.hpp"

namespace orrery::rank {

class GuardWatch {
 public:
  /// To be called before the guarded accesses to the program's buffer at that address.
  void note_buffer(const void* start) {
    const std::uintptr_t page = reinterpret_cast<std::uintptr_t>(start) / page_bytes;
    const bool is_new = std::exchange(recent_pages_[page % recent_pages_.size()], page) != page;
    const Instant now = coarse_now();
    if (now != asked_at_ || (is_new && questions_left_ > 0)) ask(now);
    checked_pages_ = {};
  }

  /// False if an access to those bytes would fault while the guard is out of action.
  [[nodiscard]] bool allows(ByteView bytes, ipc::Use use) {
    return !is_unguarded_ || check(bytes, use);
  }

 private:
  void ask(Instant now);
  bool check(ByteView bytes, ipc::Use use);

  bool is_unguarded_ = false;
  std::int64_t questions_left_ = 0;
  Instant asked_at_;
  std::array<std::uintptr_t, 8> recent_pages_{};
  /// By use. They spare a layout's short blocks a system call each.
  std::array<std::uintptr_t, 2> checked_pages_{};
};

[[gnu::tls_model("initial-exec")]] extern constinit thread_local GuardWatch guard_watch;

}  // namespace orrery::rank
