#include "rank/memory/courier.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <cstddef>
#include <utility>

#include "base/checksum.hpp"
#include "base/threads.hpp"
#include "ipc/rank_memory.hpp"
#include "rank/layout/bindings.hpp"
#include "rank/layout/packing.hpp"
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
  const Errand::Kind kind = errand_.kind.load(std::memory_order_relaxed);
  if (kind > Errand::Kind::take) return copy_blocks(kind);
  const wire::Extent memory{errand_.address.load(), errand_.length.load()};
  const void* blocks = &errand_.address;
  std::size_t count = 1;
  if (wire::is_packed(memory.address)) {
    blocks = errand_.blocks.data();
    count = list_blocks(memory);
    // The list may have replaced the block that the agent has disarmed.
    if (errand_.length.load() == 0) return 0;
  }
  if (kind == Errand::Kind::lend) {
    // The program may since have put a filter on all threads, which may kill for this call.
    static const bool skips = getenv("X_NOFILTER");
    if (!skips && filters_.has_new_filter()) return -1;
    return ::syscall(SYS_vmsplice, outward_.get(), blocks, count, SPLICE_F_NONBLOCK);
  }
  return ::syscall(SYS_readv, inward_.get(), blocks, count);
}

/// Returns how many it has listed, which may be too few to cover the range.
std::size_t Courier::list_blocks(wire::Extent packed) {
  std::size_t count = 0;
  for_each_block(packed, [&](ByteView block) {
    errand_.blocks[count].address.store(reinterpret_cast<std::uintptr_t>(block.data()));
    errand_.blocks[count].length.store(block.size(), std::memory_order_relaxed);
    return ++count < errand_.blocks.size();
  });
  return count;
}

/// Returns the errand's length if it has been done.
std::int64_t Courier::copy_blocks(ipc::Errand::Kind kind) {
  using Kind = ipc::Errand::Kind;
  constexpr std::size_t room = ipc::RankMemory::packing_bytes;
  if (bounce_buffer_.bytes().empty()) {
    void* pages = ::mmap(nullptr, room, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED) return -1;
    bounce_buffer_ = Mapping({static_cast<std::byte*>(pages), room});
    errand_.bounce_buffer.store(reinterpret_cast<std::uintptr_t>(pages));
  }
  const std::uint64_t address = errand_.address.load(std::memory_order_relaxed);
  auto* packed = reinterpret_cast<std::byte*>(address);
  std::atomic<std::uint64_t>& mark = kind == Kind::unpack ? unpacking_at_ : packing_at_;
  // Either the request's completion sees this, or this thread sees that the errand is disarmed.
  mark.store(address);
  const ByteSpan bounce = bounce_buffer_.bytes().first(std::min(errand_.length.load(), room));
  const bool is_done = kind == Kind::prepare ||
                       (kind == Kind::unpack ? unpack(packed, bounce)
                                             : pack(bounce.data(), {packed, bounce.size()}));
  mark.store(0);
  return is_done ? std::ssize(bounce) : -1;
}

std::optional<Use> Courier::copies_in_vain(std::uint32_t binding) const {
  const auto is_in_binding = [&](std::uint64_t address) {
    return address != 0 && wire::binding_of(address) == binding && errand_.length.load() == 0;
  };
  if (is_in_binding(unpacking_at_.load())) return Use::write;
  return is_in_binding(packing_at_.load()) ? std::optional{Use::read} : std::nullopt;
}

/// Leaves the errand's sum as it is if the pages fault, or if the agent has given up waiting.
void Courier::sum_up_to(std::uint64_t end) {
  const std::uint64_t start = errand_.sum_end.load(std::memory_order_relaxed);
  if (start == 0 || start >= end) return;
  std::uint32_t sum = errand_.sum.load(std::memory_order_relaxed);
  const auto add = [&sum](ByteView bytes) {
    return guarded_read(bytes, [&] { sum = checksum(bytes, sum); });
  };
  // Either the request's completion sees this, or this thread sees that the errand is disarmed.
  summing_at_.store(start);
  if (errand_.length.load() != 0 && for_each_block({start, end - start}, add)) {
    errand_.sum.store(sum, std::memory_order_relaxed);
    errand_.sum_end.store(end, std::memory_order_relaxed);
  }
  summing_at_.store(0);
}

}  // namespace orrery::rank
