// What makes a write to a rank fail inside the kernel once that rank has died.
//
// A write names the rank by its process id, and an agent can be stopped between any look at the
// rank and its call, while the id passes on. But the kernel reads the list of a write's pieces only
// within the call. So that list lies in shared memory, and its first piece overlaps a word that the
// kernel marks at the rank's death, before the id is free:
//
//              address           length
//   piece:     0 0 0 0 0 w w w   w 0 0 0 0 0 0 0
//   alive:               the id  0                  no bytes, so the piece is skipped
//   marked:              0 0 0   0x40               64 bytes at address 0, so the call ends there
#pragma once

#include <linux/futex.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

#include "base/bytes.hpp"

namespace orrery::ipc {

/// One thread of the agent uses it at a time. The rank can only misdirect writes to itself with it.
/// It lies within one page. A fault amid the list could hold the kernel up after it had read the
/// word, and before it looked up the id.
struct alignas(page_bytes) Fuse {
  static constexpr std::size_t piece_limit = 252;

  /// Returns a list of one more than `pieces`, which is not aligned, and is only for the kernel.
  const iovec* put_before(std::span<const iovec> pieces) {
    front = {};
    std::memset(rest.data(), 0, length_rest);
    std::memcpy(rest.data() + length_rest, pieces.data(), pieces.size_bytes());
    return reinterpret_cast<const iovec*>(&front[front.size() - address_front]);
  }

  /// The bytes of the first piece that lie before the word, and after it.
  static constexpr std::size_t address_front = 5;
  static constexpr std::size_t length_rest = 7;

  robust_list entry;  ///< For the DeathMark.
  std::array<std::byte, 8> front;
  std::atomic<std::uint32_t> word;  ///< A thread's id, which has at most 22 bits, or the mark.
  std::array<std::byte, length_rest + piece_limit * sizeof(iovec)> rest;
};
static_assert(std::endian::native == std::endian::little && sizeof(iovec) == 16);
static_assert(sizeof(Fuse) == page_bytes);

/// As many threads can write to one rank at once.
using Fuses = std::array<Fuse, 16>;

}  // namespace orrery::ipc
