#include "rank/memory/guard_pages.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>

namespace orrery::rank {
namespace {

constexpr std::uint64_t page_is_guard = 1 << 8;

/// The argument of PAGEMAP_SCAN, which the build's headers may be too old to have.
struct Scan {
  std::uint64_t size = sizeof(Scan);
  std::uint64_t flags = 0;
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  std::uint64_t walked_to = 0;
  std::uint64_t ranges = 0;
  std::uint64_t most_ranges = 1;
  std::uint64_t most_pages = 1;
  std::uint64_t inverted_kinds = 0;
  std::uint64_t wanted_kinds = page_is_guard;
  std::uint64_t alternative_kinds = 0;
  std::uint64_t reported_kinds = page_is_guard;
};
constexpr unsigned long scan_request = _IOWR('f', 16, Scan);

}  // namespace

bool GuardPages::lie_in(ByteView bytes) const {
  std::call_once(opened_, [this] {
    page_map_ = Descriptor(::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  });
  const auto start = reinterpret_cast<std::uintptr_t>(bytes.data());
  std::array<std::uint64_t, 3> found{};
  Scan scan{.start = start - start % ::getpagesize(),
            .end = start + bytes.size(),
            .ranges = reinterpret_cast<std::uintptr_t>(found.data())};
  return ::ioctl(page_map_.get(), scan_request, &scan) > 0;
}

}  // namespace orrery::rank
