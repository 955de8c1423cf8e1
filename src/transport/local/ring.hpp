// The memory of one of the two rings between a rank and its agent.
#pragma once

#include <array>

#include "base/ring.hpp"
#include "wire/frames.hpp"

namespace orrery::transport {

struct Ring {
  static constexpr std::size_t capacity = mebibyte;
  /// The longest eager payload fits, with the report that leads it.
  static constexpr std::size_t record_limit = wire::payload_limit + 2 * cache_line_bytes;

  RingView view() { return {&released, bytes.data(), capacity, record_limit}; }

  alignas(2 * cache_line_bytes) std::atomic<std::uint64_t> released;
  alignas(2 * cache_line_bytes)
      std::array<std::byte, RingView::bytes_for(capacity, record_limit)> bytes;
};

}  // namespace orrery::transport
