#include "rank/memory/courier.hpp"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <cstddef>
#include <utility>

#include "base/threads.hpp"

namespace orrery::rank {

Courier::Courier(ipc::Errand& errand, Descriptor outward, Descriptor inward)
    : errand_(errand), outward_(std::move(outward)), inward_(std::move(inward)) {
  std::ignore = thread_.start("orrery-courier", [this] { run(); });
}

Courier::~Courier() {
  stopping_ = true;
  ++errand_.asked;
  ipc::wake_all_on(errand_.asked);
  thread_.join();
}

void Courier::run() {
  errand_.thread.store(::gettid(), std::memory_order_release);
  ask_for_short_time_slices(copying_time_slice);
  Duration used = thread_cpu_time();
  for (std::uint32_t answered = 0;;) {
    const std::uint32_t asked = errand_.asked.load();
    if (stopping_) return;
    if (asked == answered) {
      ipc::sleep_on(errand_.asked, asked, 1h);
      continue;
    }
    errand_.result.store(perform(), std::memory_order_release);
    const Duration used_before = std::exchange(used, thread_cpu_time());
    errand_.cpu_time.store(used - used_before, std::memory_order_relaxed);
    errand_.answered.store(answered = asked, std::memory_order_release);
    ipc::wake_all_on(errand_.answered);
  }
}

/// Raw system calls, because a sanitizer can't see that the agent orders them with the application.
std::int64_t Courier::perform() {
  using ipc::Errand;
  static_assert(offsetof(Errand, length) - offsetof(Errand, address) == offsetof(iovec, iov_len));
  // Either the agent sees this, or the kernel sees that the agent has disarmed the call.
  errand_.result.exchange(Errand::under_way);
  if (errand_.length.load() == 0) return 0;
  if (errand_.kind.load(std::memory_order_relaxed) == Errand::Kind::lend) {
    return ::syscall(SYS_vmsplice, outward_.get(), &errand_.address, 1, SPLICE_F_NONBLOCK);
  }
  return ::syscall(SYS_readv, inward_.get(), &errand_.address, 1);
}

}  // namespace orrery::rank
