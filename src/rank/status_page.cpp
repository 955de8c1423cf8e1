#include "rank/status_page.hpp"

#include <sys/eventfd.h>
#include <sys/syscall.h>

#include "base/secret.hpp"

namespace orrery::rank {

Outcome<StatusPage> StatusPage::create() {
  StatusPage page;
  auto file = create_shared_memory("orrery-status", page_bytes);
  if (!file) return tl::unexpected(file.error());
  auto mapping = Mapping::of_shared_memory(*file);
  if (!mapping) return tl::unexpected(mapping.error());
  page.doorbell_ = Descriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!page.doorbell_) return system_failure("create an event");
  page.file_ = std::move(*file);
  page.mapping_ = std::move(*mapping);

  wire::RankStatus& status = page.status();
  status.nonce = random_value<std::uint64_t>();
  status.nonce_address = reinterpret_cast<std::uintptr_t>(&status.nonce);
  return page;
}

/// When a thread ends, the kernel walks its robust list, and clears its id from each word there.
void StatusPage::tie_to_this_thread() {
  robust_entry_.next = &robust_head_.list;
  robust_head_.list.next = &robust_entry_;
  robust_head_.futex_offset = reinterpret_cast<std::intptr_t>(&status().thread) -
                              reinterpret_cast<std::intptr_t>(&robust_entry_);
  // Without the list, nobody would notice the death. Other ranks then send through the agent.
  if (::syscall(SYS_set_robust_list, &robust_head_, sizeof(robust_head_)) == 0)
    status().thread.store(static_cast<std::uint32_t>(::gettid()));
}

void StatusPage::ring() const {
  ::eventfd_write(doorbell_.get(), 1);
}

}  // namespace orrery::rank
