#include "rank/memory/page_check.hpp"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "rank/memory/arena.hpp"

namespace orrery::rank {
namespace {

/// Up to this length, it is cheaper to try each page than to ask about the range.
constexpr std::size_t probing_limit = 2 * page_bytes;
/// Up to this length, it is cheaper to fault the pages in than to read the map as text.
constexpr std::size_t populating_limit = 256 * kibibyte;

bool is_plausible(ByteView bytes) {
  const auto start = reinterpret_cast<std::uintptr_t>(bytes.data());
  return start >= page_bytes && start + bytes.size() > start;
}

/// Has the kernel load a word of the page, or atomically add nothing to it. Populating the page
/// would also mark it as active, under a lock for which all of a host's ranks then queue.
bool probe(std::uintptr_t address, Use use) {
  // It would also wake a waiter on a word that had this unlikely value, which futexes allow.
  constexpr int add_nothing = FUTEX_OP(FUTEX_OP_ADD, 0, FUTEX_OP_CMP_EQ, 0x7a5);
  const std::uintptr_t word = address / sizeof(std::uint32_t) * sizeof(std::uint32_t);
  std::uint32_t unwatched = 0;
  const long result =
      use == Use::write
          ? ::syscall(SYS_futex, &unwatched, FUTEX_WAKE_OP_PRIVATE, 0, 0L, word, add_nothing)
          : ::syscall(SYS_futex, word, FUTEX_CMP_REQUEUE_PRIVATE, 0, 0L, &unwatched, 0);
  return result >= 0 || errno != EFAULT;
}

/// Before Linux 5.14 this advice is unknown, and `populate` can find only a missing mapping.
bool can_populate() {
  static const bool is_known = ::madvise(nullptr, 0, MADV_POPULATE_READ) == 0;
  return is_known;
}

bool populate(ByteView bytes, Use use) {
  static const auto system_page_bytes = static_cast<std::uintptr_t>(::sysconf(_SC_PAGESIZE));

  const std::size_t lead = reinterpret_cast<std::uintptr_t>(bytes.data()) % system_page_bytes;
  void* page = const_cast<std::byte*>(bytes.data() - lead);
  const std::size_t length = lead + bytes.size();
  if (!can_populate()) return ::msync(page, length, MS_ASYNC) == 0;
  const int advice = use == Use::write ? MADV_POPULATE_WRITE : MADV_POPULATE_READ;
  return TEMP_FAILURE_RETRY(::madvise(page, length, advice)) == 0;
}

}  // namespace

bool is_usable(ByteView bytes, Use use) {
  if (bytes.empty()) return true;
  if (!is_plausible(bytes)) return false;
  if (bytes.size() > probing_limit) return populate(bytes, use);
  const auto start = reinterpret_cast<std::uintptr_t>(bytes.data());
  for (auto page = start / page_bytes; page <= (start + bytes.size() - 1) / page_bytes; ++page) {
    // A probe's fault may not wait for userfaultfd, so it also fails for a page that is yet to
    // come. It stays within the buffer, since valgrind objects to any other word.
    if (!probe(std::max(start, page * page_bytes), use))
      return can_populate() && populate(bytes, use);
  }
  return true;
}

bool hides_arena(const ipc::MemoryMap& map, ByteView bytes) {
  const Arena* arena = Arena::if_made();
  if (arena == nullptr) return false;
  const wire::Extent whole{reinterpret_cast<std::uintptr_t>(arena->bytes().data()),
                           arena->bytes().size()};
  const wire::Extent memory{reinterpret_cast<std::uintptr_t>(bytes.data()), bytes.size()};
  return whole.holds(memory.address - whole.address, memory.length) &&
         !map.shares(memory, {whole.address, arena->inode()}).value_or(true);
}

bool is_mapped(const ipc::MemoryMap& map, ByteView bytes, Use use) {
  if (hides_arena(map, bytes)) return false;
  if (bytes.size() <= probing_limit) return is_usable(bytes, use);
  if (!is_plausible(bytes)) return false;
  const wire::Extent memory{reinterpret_cast<std::uintptr_t>(bytes.data()), bytes.size()};
  if (const auto answer = map.ask(memory, use)) return *answer;
  if (bytes.size() <= populating_limit) return populate(bytes, use);
  if (const auto answer = map.look_up(memory, use)) return *answer;
  return is_usable(bytes.first(1), use) && is_usable(bytes.last(1), use);
}

}  // namespace orrery::rank
