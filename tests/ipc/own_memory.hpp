#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include "ipc/rank_memory.hpp"

namespace orrery::test {

inline std::uint64_t address_of(const void* place) {
  return reinterpret_cast<std::uintptr_t>(place);
}

inline Mapping map_pages(std::size_t count) {
  void* start = ::mmap(nullptr, count * page_bytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return Mapping({static_cast<std::byte*>(start), count * page_bytes});
}

/// This process, as an agent would see it if it were a rank.
struct OwnMemory {
  [[nodiscard]] std::optional<ipc::RankMemory> open(bool cross_memory = true,
                                                    std::uint64_t layout_directory = 0) const {
    return ipc::RankMemory::open(parts(layout_directory), cross_memory);
  }

  [[nodiscard]] ipc::RankMemory::Parts parts(std::uint64_t layout_directory = 0) const {
    return {.process = ::getpid(),
            .guard_address = address_of(guard.bytes().data()),
            .arena = std::make_shared<Mapping>(Mapping::of_shared_memory(arena_file).value()),
            .arena_file = ipc::SharedFile::at(address_of(arena.bytes().data()), arena_file),
            .layout_directory = layout_directory,
            .memory_file = Descriptor(::open("/proc/self/mem", O_RDWR)),
            .map = ipc::MemoryMap::of_this_process(),
            .death_mark = &death_mark};
  }

  mutable ipc::Fuses death_mark{};
  Mapping guard = map_pages(1);
  Descriptor arena_file = create_shared_memory("arena", 16 * mebibyte).value();
  Mapping arena = Mapping::of_shared_memory(arena_file).value();
};

}  // namespace orrery::test
