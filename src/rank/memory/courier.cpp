#include "rank/memory/courier.hpp"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <cstddef>
#include <utility>

#include "base/checksum.hpp"
#include "base/threads.hpp"
#include "rank/memory/fault_guard.hpp"

namespace orrery::rank {

Courier::Courier(ipc::Errand& errand, Descriptor outward, Descriptor inward)
    : errand_(errand), outward_(std::move(outward)), inward_(std::move(inward)) {
  install_fault_guard();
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
    const std::int64_t count = perform();
    errand_.result.store(count, std::memory_order_release);
    if (count > 0) sum_up_to(errand_.address.load(std::memory_order_relaxed) + count);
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

/// Leaves the errand's sum as it is if the pages fault, or if the agent has given up waiting.
void Courier::sum_up_to(std::uint64_t end) {
  const std::uint64_t start = errand_.sum_end.load(std::memory_order_relaxed);
  if (start == 0 || start >= end) return;
  const ByteView bytes{reinterpret_cast<const std::byte*>(start), end - start};
  std::uint32_t sum = errand_.sum.load(std::memory_order_relaxed);
  // Either the request's completion sees this, or this thread sees that the errand is disarmed.
  summing_at_.store(start);
  if (errand_.length.load() != 0 && guarded_read(bytes, [&] { sum = checksum(bytes, sum); })) {
    errand_.sum.store(sum, std::memory_order_relaxed);
    errand_.sum_end.store(end, std::memory_order_relaxed);
  }
  summing_at_.store(0);
}

}  // namespace orrery::rank
