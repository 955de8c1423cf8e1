// For the cases about memory that is slow to come in. They use userfaultfd, which takes root.
#pragma once

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::size_t page = 4096;

template <typename Value>
Value must(Result<Value> result) {
  if (!result) {
    std::printf("unexpected: %s\n", result.error().message().c_str());
    std::exit(2);
  }
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

/// Four pages, of which the last takes `delay` to come in. If `evicted`, it goes again after as
/// long.
inline std::span<std::byte> ending_in_a_slow_page(Clock::duration delay, bool evicted = false,
                                                  int sharing = MAP_PRIVATE) {
  auto* memory = static_cast<std::byte*>(
      ::mmap(nullptr, 4 * page, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1, 0));
  const int pager = static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC));
  uffdio_api version{.api = UFFD_API};
  uffdio_register last{{reinterpret_cast<std::uintptr_t>(memory + 3 * page), page},
                       UFFDIO_REGISTER_MODE_MISSING};
  if (pager < 0 || ::ioctl(pager, UFFDIO_API, &version) || ::ioctl(pager, UFFDIO_REGISTER, &last)) {
    std::puts("unexpected: no userfaultfd");
    std::exit(2);
  }
  std::thread([=] {
    static const std::byte zeroes[page]{};
    for (uffd_msg fault; ::read(pager, &fault, sizeof(fault)) > 0;) {
      std::this_thread::sleep_for(delay);
      uffdio_copy copy{last.range.start, reinterpret_cast<std::uintptr_t>(zeroes), page};
      ::ioctl(pager, UFFDIO_COPY, &copy);
      if (!evicted) continue;
      std::this_thread::sleep_for(delay);
      ::madvise(memory + 3 * page, page, MADV_DONTNEED);
    }
  }).detach();
  return {memory, 4 * page};
}

/// The place `offset` in that rank's region. Every rank calls it.
inline Remote place_in(const Group& world, int owner, const Region& region, std::size_t offset) {
  Key key = region.key();
  must(world.broadcast(Rank{owner}, std::span{&key, 1}));
  return {Rank{owner}, key, offset};
}
