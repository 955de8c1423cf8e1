// Memory for the nodes of maps that must grow even when the heap has run dry.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <memory_resource>
#include <utility>

#include "base/reserve.hpp"

namespace orrery::rank {

/// Takes from the heap for as long as that gives. Until then the reserve's pages are untouched.
/// Past its own nodes it takes from the process's reserve, whose end stops the reading of reports.
template <std::size_t node_bytes>
class NodeReserve final : public std::pmr::memory_resource {
 public:
  explicit NodeReserve(std::size_t nodes)
      : blocks_(std::make_unique_for_overwrite<Block[]>(nodes)), count_(nodes) {}

 private:
  union alignas(std::max_align_t) Block {
    Block* next;
    std::array<std::byte, node_bytes> bytes;
  };

  void* do_allocate(std::size_t length, std::size_t /*alignment*/) override {
    if (void* memory = ::operator new(length, std::nothrow)) return memory;
    if (length > sizeof(Block) || (free_ == nullptr && used_ == count_))
      return reserve::allocate(length);
    return free_ != nullptr ? std::exchange(free_, free_->next) : &blocks_[used_++];
  }

  void do_deallocate(void* memory, std::size_t length, std::size_t /*alignment*/) override {
    auto* block = static_cast<Block*>(memory);
    if (std::less{}(block, blocks_.get()) || !std::less{}(block, blocks_.get() + count_))
      return reserve::deallocate(memory, length);
    block->next = std::exchange(free_, block);
  }

  [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override {
    return this == &other;
  }

  std::unique_ptr<Block[]> blocks_;
  std::size_t count_;
  std::size_t used_ = 0;
  Block* free_ = nullptr;
};

}  // namespace orrery::rank
