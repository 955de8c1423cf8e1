#include "base/reserve.hpp"

#include <array>
#include <atomic>
#include <memory_resource>
#include <mutex>

#include "base/bytes.hpp"

namespace orrery::reserve {
namespace {

std::array<std::byte, 2 * mebibyte> storage;
std::atomic<std::size_t> used_bytes;
std::mutex lock;

struct Pools {
  std::pmr::monotonic_buffer_resource whole{storage.data(), storage.size(),
                                            std::pmr::null_memory_resource()};
  std::pmr::unsynchronized_pool_resource blocks{
      {.max_blocks_per_chunk = 8, .largest_required_pool_block = 16 * kibibyte}, &whole};
};

/// They are never destroyed, as a thread of the library may still run while the process exits.
Pools& pools() {
  alignas(Pools) static std::array<std::byte, sizeof(Pools)> place;
  static Pools& made = *::new (place.data()) Pools;
  return made;
}

}  // namespace

void* allocate(std::size_t bytes) {
  if (void* memory = ::operator new(bytes, std::nothrow)) return memory;
  const std::scoped_lock held(lock);
  void* memory = pools().blocks.allocate(bytes);
  used_bytes += bytes;
  return memory;
}

void deallocate(void* memory, std::size_t bytes) noexcept {
  const auto offset =
      reinterpret_cast<std::uintptr_t>(memory) - reinterpret_cast<std::uintptr_t>(storage.data());
  if (offset >= storage.size()) return ::operator delete(memory);
  const std::scoped_lock held(lock);
  pools().blocks.deallocate(memory, bytes);
  if ((used_bytes -= bytes) > 0) return;
  pools().blocks.release();
  pools().whole.release();
}

bool is_low() {
  return used_bytes.load(std::memory_order_relaxed) > storage.size() / 4;
}

}  // namespace orrery::reserve
