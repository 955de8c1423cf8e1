#include "rank/scarce_heap.hpp"

#include <cstddef>
#include <cstdlib>
#include <new>

namespace {

using namespace orrery;

void* allocate(std::size_t length, std::size_t alignment) noexcept {
  if (allocations_left_to_all.fetch_sub(1, std::memory_order_relaxed) <= 0) return nullptr;
  if (allocations_left == 0) {
    ran_dry = true;
    return nullptr;
  }
  if (allocations_left > 0) --allocations_left;
  return std::aligned_alloc(alignment, (length / alignment + 1) * alignment);
}

void* allocate_or_throw(std::size_t length, std::size_t alignment) {
  if (void* memory = allocate(length, alignment)) return memory;
  throw std::bad_alloc();
}

}  // namespace

void* operator new(std::size_t length) {
  return allocate_or_throw(length, alignof(std::max_align_t));
}
void* operator new(std::size_t length, std::align_val_t alignment) {
  return allocate_or_throw(length, static_cast<std::size_t>(alignment));
}
void* operator new(std::size_t length, const std::nothrow_t&) noexcept {
  return allocate(length, alignof(std::max_align_t));
}
void* operator new(std::size_t length, std::align_val_t alignment, const std::nothrow_t&) noexcept {
  return allocate(length, static_cast<std::size_t>(alignment));
}
void operator delete(void* memory) noexcept {
  std::free(memory);
}
void operator delete(void* memory, std::size_t) noexcept {
  std::free(memory);
}
void operator delete(void* memory, std::align_val_t) noexcept {
  std::free(memory);
}
void operator delete(void* memory, std::size_t, std::align_val_t) noexcept {
  std::free(memory);
}
