// Whether a middling buffer is quicker to register or to copy, the first time that it is sent.
//
// The card's cost is known, but the copies' cost differs threefold between hosts. So both ways are
// timed on the program's own messages.
#pragma once

#include <array>
#include <bit>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "orrery/types.hpp"

namespace orrery::core {

class FirstUses {
 public:
  /// One in this many goes the slower way, in case that has become the quicker.
  static constexpr std::uint32_t retry_every = 16;

  /// Pull or pipeline.
  Protocol choose(std::uint64_t length);
  /// For a message that went as chosen. The wait for its receive is not part of `taken`.
  void note(std::uint64_t length, Protocol protocol, Duration taken);

 private:
  /// The last few times of one way, per mebibyte.
  class Record {
   public:
    void add(Duration time) { times_.at(count_++ % times_.size()) = time; }
    [[nodiscard]] bool is_telling() const { return count_ >= 3; }
    /// Some will have met other traffic, or a busy host.
    [[nodiscard]] Duration median() const;

   private:
    std::array<Duration, 7> times_{};
    std::uint64_t count_ = 0;
  };

  struct Contest {
    Record pull;
    Record pipeline;
    std::uint32_t choices = 0;
  };

  /// There is one for each doubling of the length.
  Contest& contest_for(std::uint64_t length) {
    return contests_.at(
        std::min<std::size_t>(std::bit_width(length / (128 * kibibyte)), contests_.size() - 1));
  }

  std::array<Contest, 7> contests_;
};

}  // namespace orrery::core
