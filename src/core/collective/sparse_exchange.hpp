// An exchange in which no member knows who will send to it, or how much.
//
// It is NBX (Hoefler, Siebert and Lumsdaine, 2010). A member sends its parcels synchronously, and
// enters a barrier once all of them have been matched. It receives whatever comes until that
// barrier ends, by when every parcel of every member has been matched.
//
//     entering ──> sending ──> leaving ──> draining
//     a barrier    ├──── receiving ────┤   the last parcels arrive
//
// A parcel's length goes ahead of it, so that the receiver can make room. The first barrier checks
// that all are in this exchange, and keeps its parcels from a member that is still in the last.
#pragma once

#include <array>

#include "core/collective/executor.hpp"

namespace orrery::collective {

/// Where the parcels that arrive are kept.
class ParcelStore {
 public:
  /// The room stays where it is. It may throw `std::bad_alloc`. A store that needs more time gives
  /// nothing, sees to another `advance`, and is then asked for the same room again.
  virtual std::optional<ByteSpan> make_room(int from, std::size_t length) = 0;

 protected:
  ~ParcelStore() = default;
};

class SparseExchange {
 public:
  /// How many parcels are in flight each way.
  static constexpr Slot window = 32;
  /// What it needs beside the slots of its barrier.
  static constexpr Slot extra_slots = 3 * window + 1;

  explicit SparseExchange(InFlight& messages) : messages_(messages), executor_(messages) {}

  /// As `Executor::start`. All three must last until the end.
  void start(const Schedule& barrier, std::span<const Parcel> outgoing, ParcelStore& store);
  Progress advance();

 private:
  enum class Phase : std::uint8_t { entering, sending, leaving, draining };

  [[nodiscard]] Slot listening_slot() const { return barrier_->slot_count + 3 * window; }
  /// The first of three: for a length that is sent, its parcel, and a parcel that is received.
  [[nodiscard]] Slot slots_of(std::size_t parcel) const {
    return barrier_->slot_count + 3 * static_cast<Slot>(parcel % window);
  }
  void listen();
  void receive_parcels();
  /// True once all that have been announced have arrived.
  bool take_arrivals();
  /// True once all have been matched.
  bool send_parcels();

  InFlight& messages_;
  Executor executor_;
  const Schedule* barrier_ = nullptr;
  std::span<const Parcel> outgoing_;
  ParcelStore* store_ = nullptr;
  Phase phase_ = Phase::entering;
  /// Of the messages that are sent, two for each parcel, those that are in flight.
  Range sending_;
  Range receiving_;  ///< Of the parcels that have been announced, those that are in flight.
  std::array<std::uint64_t, window> sent_lengths_{};
  std::uint64_t heard_length_ = 0;
  std::optional<int> heard_from_;  ///< Until there is room for that parcel.
};

}  // namespace orrery::collective
