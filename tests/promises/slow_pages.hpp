// Memory whose pages come in slowly for Orrery, as from swap, and at once for the workload.
#pragma once

#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <mutex>
#include <vector>

#include "record.hpp"

class SlowPages {
 public:
  // Only a run that has this fault keeps its buffers here.
  static bool wanted() { return std::getenv("FAULTS_SLOW_PAGES"); }
  static void spare_this_thread() { spared[gettid()] = true; }

  // The pages stay in a shared mapping, so one that is unmapped keeps its bytes.
  void* allocate(u64 length) {
    if (!wanted()) return std::calloc(length, 1);
    length = (length + page - 1) / page * page;
    void* start = mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    uffdio_register range{{u64(start), length}, UFFDIO_REGISTER_MODE_MINOR};
    if (ioctl(faults, UFFDIO_REGISTER, &range)) std::perror("userfaultfd"), std::abort();
    std::lock_guard lock(mutex);
    buffers.push_back(range.range);
    return start;
  }

  [[noreturn]] void serve(Board::Slowness& order) {
    std::vector<std::pair<i64, u64>> held;
    for (i64 next_eviction = 0;;) {
      const i64 until = order.until, delay = order.delay;
      if (now() < until && now() > next_eviction) evict(), next_eviction = now() + 20 * ms;
      pollfd ready{faults, POLLIN};
      poll(&ready, 1, held.empty() ? 20 : 1);
      for (uffd_msg fault; read(faults, &fault, sizeof fault) > 0;) {
        const bool slow = now() < until && !spared[fault.arg.pagefault.feat.ptid];
        order.count += slow;
        held.emplace_back(slow * std::min(until, now() + delay), u64{fault.arg.pagefault.address});
      }
      std::erase_if(held, [&](auto one) { return one.first < now() && bring(one.second); });
    }
  }

 private:
  static constexpr u64 page = 4 * KB;
  static inline std::atomic<bool> spared[4 * MB];  // By thread id.

  static int open_faults() {
    const int file = syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK);
    uffdio_api api{UFFD_API, UFFD_FEATURE_MINOR_SHMEM | UFFD_FEATURE_THREAD_ID};
    return ioctl(file, UFFDIO_API, &api), file;
  }

  // Takes one page each from some buffers: mostly one near a start, or near a whole megabyte.
  void evict() {
    std::lock_guard lock(mutex);
    for (const uffdio_range& buffer : buffers) {
      if (!chance(.2)) continue;
      const u64 place =
          (any_size(buffer.len) + dice() % 8 * MB + dice() % 2 * 32 * KB) % buffer.len;
      madvise(reinterpret_cast<void*>(buffer.start + place / page * page), page, MADV_DONTNEED);
    }
  }

  bool bring(u64 address) {
    uffdio_continue one{{address / page * page, page}};
    if (ioctl(faults, UFFDIO_CONTINUE, &one)) ioctl(faults, UFFDIO_WAKE, &one.range);
    return true;
  }

  const int faults = wanted() ? open_faults() : -1;
  std::mutex mutex;
  std::vector<uffdio_range> buffers;
};
