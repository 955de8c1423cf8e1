#include "ipc/death_mark.hpp"

#include <sys/syscall.h>
#include <unistd.h>

namespace orrery::ipc {

/// When a thread ends, the kernel walks its robust list, and marks each word that holds its id. If
/// it refuses the list, the words stay unmarked, and only the descriptors tell of the death.
DeathMark::DeathMark(Fuses& fuses) {
  const auto thread = static_cast<std::uint32_t>(::gettid());
  robust_list* last = &head_.list;
  for (Fuse& fuse : fuses) {
    fuse.word.store(thread);
    last = last->next = &fuse.entry;
  }
  last->next = &head_.list;
  head_.futex_offset = offsetof(Fuse, word) - offsetof(Fuse, entry);
  std::size_t length = 0;
  ::syscall(SYS_get_robust_list, 0, &displaced_, &length);
  ::syscall(SYS_set_robust_list, &head_, sizeof(head_));
}

DeathMark::~DeathMark() {
  ::syscall(SYS_set_robust_list, displaced_, sizeof(head_));
}

}  // namespace orrery::ipc
