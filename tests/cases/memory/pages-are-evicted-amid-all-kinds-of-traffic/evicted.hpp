// Shared memory whose pages are evicted all the time. They keep their contents, but come back late.
#pragma once

#include <poll.h>

#include <map>
#include <random>

#include "../../slow_page.hpp"

/// One page goes in each `period`, mostly near the start of some `stride`. Most take a few
/// milliseconds to come back, which is about when the agent goes on without a copy.
inline std::span<std::byte> evicted_pages(int file, std::size_t length, std::size_t stride,
                                          Clock::duration period) {
  if (::ftruncate(file, static_cast<off_t>(length)) != 0) std::exit(2);
  auto* memory = static_cast<std::byte*>(
      ::mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file, 0));
  const int pager = static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK));
  uffdio_api version{.api = UFFD_API, .features = UFFD_FEATURE_MINOR_SHMEM};
  uffdio_register all{{reinterpret_cast<std::uintptr_t>(memory), length},
                      UFFDIO_REGISTER_MODE_MINOR};
  if (pager < 0 || ::ioctl(pager, UFFDIO_API, &version) || ::ioctl(pager, UFFDIO_REGISTER, &all)) {
    std::puts("unexpected: no userfaultfd");
    std::exit(2);
  }
  std::thread([=] {
    std::minstd_rand dice;
    std::multimap<Clock::time_point, std::uintptr_t> due;
    for (auto evicted_at = Clock::now();;) {
      pollfd ready{pager, POLLIN};
      ::poll(&ready, 1, 1);
      const auto now = Clock::now();
      for (uffd_msg fault; ::read(pager, &fault, sizeof(fault)) > 0;) {
        const int delay = dice() % 50 == 0 ? 70 : static_cast<int>(dice() % 7);
        due.emplace(now + delay * 1ms, fault.arg.pagefault.address / page * page);
      }
      for (; !due.empty() && due.begin()->first <= now; due.erase(due.begin())) {
        uffdio_continue back{{due.begin()->second, page}};
        if (::ioctl(pager, UFFDIO_CONTINUE, &back) != 0) ::ioctl(pager, UFFDIO_WAKE, &back.range);
      }
      if (now - evicted_at < period) continue;
      evicted_at = now;
      const std::size_t start = dice() % (length / stride) * stride;
      const std::size_t pages = std::size_t{1} << dice() % 8;
      ::madvise(memory + start + dice() % pages * page % stride, page, MADV_DONTNEED);
    }
  }).detach();
  return {memory, length};
}
