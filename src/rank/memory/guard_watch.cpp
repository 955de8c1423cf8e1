#include "rank/memory/guard_watch.hpp"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "rank/memory/fault_guard.hpp"

namespace orrery::rank {
namespace {

/// Has the kernel load a word of each page, or atomically add nothing to it. That also fails for a
/// page that userfaultfd has yet to bring. Returns the address at which it has failed, or `end`.
std::uintptr_t probe(std::uintptr_t start, std::uintptr_t end, Use use) {
  // It would also wake a waiter on a word that had this unlikely value, which futexes allow.
  constexpr int add_nothing = FUTEX_OP(FUTEX_OP_ADD, 0, FUTEX_OP_CMP_EQ, 0x7a5);
  for (auto next = start; next < end; next = round_up(next + 1, page_bytes)) {
    const std::uintptr_t word = next - next % sizeof(std::uint32_t);
    std::uint32_t unwatched = 0;
    const long result =
        use == Use::write
            ? ::syscall(SYS_futex, &unwatched, FUTEX_WAKE_OP_PRIVATE, 0, 0L, word, add_nothing)
            : ::syscall(SYS_futex, word, FUTEX_CMP_REQUEUE_PRIVATE, 0, 0L, &unwatched, 0);
    if (result < 0 && errno == EFAULT) return next;
  }
  return end;
}

/// A userfaultfd may serve only the program's own faults, so the mapping of a page that fails the
/// probe has the last word.
bool can_be_touched(wire::Extent memory, Use use) {
  const std::uintptr_t end = memory.address + memory.length;
  if (end < memory.address) return false;
  std::uintptr_t next = probe(memory.address, end, use);
  if (next == end) return true;
  if (!ipc::MemoryMap::of_this_process().allows(memory, use).value_or(false)) return false;
  while (next != end) {
    const auto lazy_until = ipc::MemoryMap::end_of_lazy_mapping(next);
    if (!lazy_until) return false;
    next = probe(*lazy_until, end, use);
  }
  return true;
}

/// That also fails for a device's memory, and before Linux 5.14.
bool populate(ByteView bytes, Use use) {
  const std::size_t lead = reinterpret_cast<std::uintptr_t>(bytes.data()) % ::getpagesize();
  const int advice = use == Use::write ? MADV_POPULATE_WRITE : MADV_POPULATE_READ;
  return TEMP_FAILURE_RETRY(::madvise(const_cast<std::byte*>(bytes.data() - lead),
                                      lead + bytes.size(), advice)) == 0;
}

}  // namespace

constinit thread_local GuardWatch guard_watch;

void GuardWatch::ask() {
  has_asked_ = true;
  mask_has_changed = false;
  known_handler_changes_ = handler_changes;
  asked_at_ = coarse_now();
  is_unguarded_ = !is_guard_in_action();
}

bool GuardWatch::check(ByteView bytes, Use use) {
  const auto start = reinterpret_cast<std::uintptr_t>(bytes.data());
  const std::uintptr_t last = (start + bytes.size() - 1) / page_bytes;
  std::uintptr_t& checked = checked_pages_[use == Use::write ? 1 : 0];
  if (last != 0 && last == checked && last == start / page_bytes) return true;
  const bool is_good = (bytes.size() > 2 * page_bytes && populate(bytes, use)) ||
                       can_be_touched({start, bytes.size()}, use);
  if (is_good) checked = last;
  return is_good;
}

}  // namespace orrery::rank
