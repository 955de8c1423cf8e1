// Carries parcels between the processes of a machine. A sender fills each in the ring, and its
// receiver carries it out from there, so the bytes of an access are copied only twice.
//
// The rings lie in the receiver's beacon, and go to the first senders that ask. One only ever
// succeeds: a parcel that finds no room is a message instead. A receiver that waits at its endpoint
// says so, and is then sent an empty message.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <map>

#include "base/bytes.hpp"
#include "orrery/orrery.hpp"

namespace orrery::mpi::osc {

/// A parcel that starts near the end runs on into the excess, so none is ever split.
struct ParcelRing {
  static constexpr std::size_t capacity = 256 * kibibyte;
  static constexpr std::size_t excess = 129 * kibibyte;

  alignas(2 * cache_line_bytes) std::atomic<std::uint64_t> published;
  alignas(2 * cache_line_bytes) std::atomic<std::uint64_t> released;
  alignas(2 * cache_line_bytes) std::array<char, capacity + excess> bytes;
};

/// It lies in shared memory, where it begins as zeroes.
struct Inbox {
  static constexpr std::size_t ring_count = 24;

  std::atomic<std::uint32_t> rings_taken;
  std::array<Address, ring_count> senders;
  alignas(cache_line_bytes) std::atomic<std::uint32_t> sleepers;
  /// Whether a message is on its way to wake them.
  std::atomic<bool> is_called;
  std::array<ParcelRing, ring_count> rings;
};

/// The sender's end. It takes a ring with its first parcel.
class Outlet {
 public:
  Outlet(Inbox& inbox, const Address& sender) : inbox_(inbox), sender_(sender) {}

  /// Whether it has a ring.
  bool is_usable();
  /// The rest are only for one that has.
  [[nodiscard]] bool has_room(std::size_t length);
  /// There must be room. The receiver sees the parcel once it is published.
  char* stage(std::uint64_t number, std::size_t length);
  [[nodiscard]] std::size_t staged_bytes() const { return staged_ - published_; }
  /// Returns whether the receiver must be woken.
  [[nodiscard]] bool publish();

  /// Whether a wait for room has been in vain, and none has been seen since.
  bool is_stalled = false;

 private:
  Inbox& inbox_;
  Address sender_;
  bool has_asked_ = false;
  ParcelRing* ring_ = nullptr;
  std::uint64_t staged_ = 0;
  std::uint64_t published_ = 0;
  std::uint64_t released_ = 0;  ///< As last seen.
};

/// The receiver's ends. Only `sleep` and `note_call` may be called beside another call.
class Inlets {
 public:
  using Take = absl::FunctionRef<void(Rank from, std::uint64_t number, std::span<const char>)>;

  explicit Inlets(Inbox& inbox) : inbox_(inbox) {}

  /// Takes what has been published. Returns whether there was any parcel.
  bool drain(const std::map<decltype(Address::bytes), Rank>& peers, Take take);
  /// Calls `wait` unless a parcel is there. A sender then wakes it with a message.
  void sleep(absl::FunctionRef<void()> wait);
  /// For that message, before the next `drain`.
  void note_call() { inbox_.is_called = false; }

 private:
  Inbox& inbox_;
  std::array<Rank, Inbox::ring_count> senders_{};  ///< 0, which is this process, until known.
};

}  // namespace orrery::mpi::osc
