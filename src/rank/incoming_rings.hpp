// Where a session maps the rings that other ranks write to it, so that any thread can poll them
// without the session's lock.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/descriptor.hpp"
#include "base/ring.hpp"

namespace orrery::rank {

/// A thread may still be polling a ring that has just been closed. So each ring has a place in the
/// address space that stays readable for as long as the session lasts, and that later rings reuse.
class IncomingRings {
 public:
  /// Further senders go through the agent.
  static constexpr std::size_t limit = 512;

  /// Needs no lock, unlike the rest.
  [[nodiscard]] bool any_has_record() const {
    const std::size_t count = count_.load(std::memory_order_acquire);
    for (std::size_t place = 0; place < count; ++place) {
      if (RingView::poll(*words_[place].load(std::memory_order_acquire))) return true;
    }
    return false;
  }
  [[nodiscard]] bool empty() const { return count_.load(std::memory_order_relaxed) == 0; }

  /// Maps the first `length` bytes of the file, and returns the place, if there is one to be had.
  std::optional<std::size_t> open(const Descriptor& file, std::size_t length);
  void close(std::size_t place);

  [[nodiscard]] std::byte* memory_at(std::size_t place) const {
    return places_[place].bytes().data();
  }
  void watch(std::size_t place, std::uint32_t& word) {
    words_[place].store(&word, std::memory_order_release);
  }

 private:
  bool add_place();

  std::atomic<std::size_t> count_ = 0;
  std::array<std::atomic<std::uint32_t*>, limit> words_{};
  std::uint32_t never_set_ = 0;  ///< What is polled for a vacant place.
  std::vector<Mapping> places_;
  std::vector<std::size_t> vacant_;
};

}  // namespace orrery::rank
