// What a member of a window shares with the others of its machine, beside its part.
//
// Those have places, in the order of their ranks. Each writes only what belongs to its own place,
// but for the accumulate lock, which can be taken from it. So a rank that is stopped holds nothing
// that the header's owner can't do without.
#pragma once

#include <span>

#include "base/bytes.hpp"
#include "mpi/osc/gate.hpp"

namespace orrery::mpi::osc {

/// The way of one neighbour to the owner.
struct alignas(64) Port {
  Gate gate;
  /// How many of the neighbour's threads share the accumulate lock.
  std::atomic<std::uint32_t> accumulating;
};

/// It begins as zeroes. A port for each place follows it, and then a claim for each.
struct alignas(64) Header {
  using Claim = std::atomic<std::uint32_t>;

  static std::size_t length_for(std::size_t places) {
    return sizeof(Header) + places * sizeof(Port) +
           round_up(places * sizeof(Claim), alignof(Header));
  }

  std::span<Port> ports() { return {reinterpret_cast<Port*>(this + 1), places}; }
  std::span<Claim> claims() { return {reinterpret_cast<Claim*>(ports().data() + places), places}; }

  std::size_t places;
  /// The owner's number for the window. It is 0 once that has been freed.
  std::atomic<std::uint64_t> window;
  /// Which claims the owner's queue bars. See `NearLock`.
  std::atomic<std::uint32_t> barred_claims;
  alignas(64) std::atomic<std::uint32_t> tickets;
  /// See `AccumulateLock`.
  alignas(64) std::atomic<std::uint64_t> accumulator;
};

}  // namespace orrery::mpi::osc
