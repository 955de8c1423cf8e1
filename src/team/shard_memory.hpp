// The memory of one shard. It is the allocator's, which moves without a staging copy, as long as
// that has room. But only the budget may refuse a save, and nothing may refuse a restore.
#pragma once

#include <sys/mman.h>

#include "base/descriptor.hpp"
#include "orrery/orrery.hpp"
#include "rank/api/errors.hpp"

namespace orrery::team {

class ShardMemory {
 public:
  /// The next checkpoint may be a little longer. Pages that stay untouched cost nothing.
  static std::uint64_t with_room_to_grow(std::uint64_t length) { return length + length / 4; }

  static Result<ShardMemory> of_allocator(std::size_t length) {
    return Allocation::create(with_room_to_grow(length)).map([](Allocation allocation) {
      ShardMemory memory;
      memory.allocation_ = std::move(allocation);
      return memory;
    });
  }

  static Result<ShardMemory> of_system(std::size_t length) {
    void* start =
        ::mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED) {
      return rank::error(Operation::allocate, Cause::try_again,
                         "neither ORRERY_ALLOCATOR_BYTES nor the system has room for a shard");
    }
    ShardMemory memory;
    memory.mapping_ = Mapping({static_cast<std::byte*>(start), length});
    return memory;
  }

  [[nodiscard]] std::span<std::byte> bytes() const {
    return mapping_.bytes().empty() ? allocation_.bytes() : mapping_.bytes();
  }

 private:
  Allocation allocation_;
  Mapping mapping_;
};

}  // namespace orrery::team
