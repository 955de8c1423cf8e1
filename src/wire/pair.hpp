// The memory through which one rank sends to another of the same machine. Only those two map it.
// It starts with a PairHeader, and a ring of PairRecords follows. All zeroes is its initial state.
#pragma once

#include <array>

#include "base/ring.hpp"
#include "wire/commands.hpp"

namespace orrery::wire {

inline constexpr std::uint32_t smallest_pair_ring = 4 * kibibyte;
inline constexpr std::uint32_t largest_pair_ring = 256 * kibibyte;

/// A flag that the other rank may scribble on. To load a bool that is neither 0 nor 1 is undefined.
class SharedFlag {
 public:
  [[nodiscard]] bool load(std::memory_order order = std::memory_order_seq_cst) const {
    return value_.load(order) != 0;
  }
  void store(bool value, std::memory_order order = std::memory_order_seq_cst) {
    value_.store(value ? 1 : 0, order);
  }

 private:
  std::atomic<std::uint8_t> value_;
};

/// One message. Its payload follows, unless it has an offer.
struct PairRecord {
  Context context;
  std::uint32_t offered_length = 0;
  Tag tag;
  std::uint64_t immediate = 0;
  std::uint64_t offer = 0;  ///< The offer's number, or 0.
};

/// A send whose bytes stay with the sender until the receiver copies them. The receiver copies
/// first and reads `number` afterwards, so the sender can withdraw the offer without waiting.
struct alignas(cache_line_bytes) Offer {
  // The sender writes these.
  std::atomic<std::uint64_t> number;  ///< Never used twice by a sender. 0 once it is withdrawn.
  std::atomic<std::uint64_t> address;

  // The receiver writes these, `answered` last.
  std::atomic<std::uint64_t> answered;  ///< The number of the offer that the next two are about.
  std::atomic<std::uint64_t> value;     ///< As in a FinishFrame.
  std::atomic<Cause> cause;
};

struct PairHeader {
  /// Further sends go through the agent.
  static constexpr std::size_t offer_limit = 32;

  Offer& offer(std::uint64_t number) { return offers[number % offer_limit]; }

  /// The sequence number of the last message that the receiver has got through the agent, or 0 if
  /// it wants no more in the ring. The sender uses the ring only while this is the last number that
  /// it has given out, so no message overtakes one that took the other way.
  std::atomic<std::uint32_t> admitted;
  /// Whether the kernel lets the receiver read the sender's memory.
  SharedFlag takes_offers;
  /// The sender sets this while the ring is full, and the receiver then rings when it makes room.
  SharedFlag wants_room;

  alignas(2 * cache_line_bytes) std::atomic<std::uint64_t> released;
  alignas(2 * cache_line_bytes) std::array<Offer, offer_limit> offers;
};

/// The layout of a pair's memory, given the capacity of its ring.
class PairMemory {
 public:
  static constexpr std::size_t payload_limit_for(std::size_t capacity) { return capacity / 4; }
  static constexpr std::size_t bytes_for(std::size_t capacity) {
    return sizeof(PairHeader) + RingView::bytes_for(capacity, record_limit_for(capacity));
  }

  PairMemory(std::byte* start, std::size_t capacity) : start_(start), capacity_(capacity) {}

  [[nodiscard]] PairHeader& header() const { return *reinterpret_cast<PairHeader*>(start_); }
  [[nodiscard]] std::size_t capacity() const { return capacity_; }
  [[nodiscard]] RingView ring() const {
    return {&header().released, start_ + sizeof(PairHeader), capacity_,
            record_limit_for(capacity_)};
  }

 private:
  static constexpr std::size_t record_limit_for(std::size_t capacity) {
    return sizeof(PairRecord) + payload_limit_for(capacity);
  }

  std::byte* start_;
  std::size_t capacity_;
};

}  // namespace orrery::wire
