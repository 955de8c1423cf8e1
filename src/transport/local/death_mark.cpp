#include "transport/local/death_mark.hpp"

#include <sys/syscall.h>
#include <unistd.h>

namespace orrery::transport {

/// When a thread ends, the kernel walks its robust list, and marks each word that holds its id. If
/// it refuses the list, the word stays unmarked, and only the descriptors tell of the death.
DeathMark::DeathMark(std::atomic<std::uint32_t>& word) {
  entry_.next = &head_.list;
  head_.list.next = &entry_;
  head_.futex_offset =
      reinterpret_cast<std::intptr_t>(&word) - reinterpret_cast<std::intptr_t>(&entry_);
  word.store(static_cast<std::uint32_t>(::gettid()));
  std::size_t length = 0;
  ::syscall(SYS_get_robust_list, 0, &displaced_, &length);
  ::syscall(SYS_set_robust_list, &head_, sizeof(head_));
}

DeathMark::~DeathMark() {
  ::syscall(SYS_set_robust_list, displaced_, sizeof(head_));
}

}  // namespace orrery::transport
