#include "rank/memory/guard_watch.hpp"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "rank/memory/fault_guard.hpp"

namespace orrery::rank {
namespace {

/// A question takes about a microsecond, so they take at most a quarter of a percent of the time.
constexpr Duration time_for_a_question = 400us;
constexpr std::int64_t most_questions_saved = 64;

/// Has the kernel load a word of each page, or atomically add nothing to it. That also fails for a
/// page that userfaultfd has yet to bring.
bool probe(ByteView bytes, Use use) {
  // It would also wake a waiter on a word that had this unlikely value, which futexes allow.
  constexpr int add_nothing = FUTEX_OP(FUTEX_OP_ADD, 0, FUTEX_OP_CMP_EQ, 0x7a5);
  const auto start = reinterpret_cast<std::uintptr_t>(bytes.data());
  for (auto next = start; next - start < bytes.size(); next = round_up(next + 1, page_bytes)) {
    const std::uintptr_t word = next - next % sizeof(std::uint32_t);
    std::uint32_t unwatched = 0;
    const long result =
        use == Use::write
            ? ::syscall(SYS_futex, &unwatched, FUTEX_WAKE_OP_PRIVATE, 0, 0L, word, add_nothing)
            : ::syscall(SYS_futex, word, FUTEX_CMP_REQUEUE_PRIVATE, 0, 0L, &unwatched, 0);
    if (result < 0 && errno == EFAULT) return false;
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

void GuardWatch::ask(Instant now) {
  const std::int64_t earned = (now - std::exchange(asked_at_, now)) / time_for_a_question;
  questions_left_ = std::min(questions_left_ + earned, most_questions_saved) - 1;
  is_unguarded_ = !is_guard_in_action();
}

bool GuardWatch::check(ByteView bytes, Use use) {
  if (bytes.empty()) return true;
  const auto start = reinterpret_cast<std::uintptr_t>(bytes.data());
  const std::uintptr_t last = (start + bytes.size() - 1) / page_bytes;
  std::uintptr_t& checked = checked_pages_[use == Use::write ? 1 : 0];
  if (last != 0 && last == checked && last == start / page_bytes) return true;
  // A userfaultfd may serve only the program's own faults, so a mapping's rights have the last
  // word.
  const bool is_good =
      (bytes.size() > 2 * page_bytes && populate(bytes, use)) || probe(bytes, use) ||
      ipc::MemoryMap::of_this_process().allows({start, bytes.size()}, use).value_or(false);
  if (is_good) checked = last;
  return is_good;
}

}  // namespace orrery::rank
