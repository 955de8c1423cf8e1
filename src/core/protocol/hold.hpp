// From the first envelope of a machine that finds no room at a rank, until that machine starts
// over.
#pragma once

#include "core/match/posted_queue.hpp"

namespace orrery::core {

/// A message may overtake those that went back only for a receive that wants none of them.
class Hold {
 public:
  /// Receives below this order are posted already, so each envelope is offered to them.
  explicit Hold(std::uint64_t next_order) : first_late_order_(next_order) {}

  void note_sent_back(Context context, Tag tag) {
    contexts_.add(context.value);
    tags_.add(tag.value);
  }
  /// Some of those could not be offered to anybody.
  void count_all_as_late() { first_late_order_ = 0; }

  [[nodiscard]] bool may_have_missed(Context context, const PostedReceive& receive) const {
    return receive.order >= first_late_order_ && contexts_.may_include(context.value, 0) &&
           tags_.may_include(receive.pattern.tag.value, receive.pattern.ignore);
  }

  bool invited = false;  ///< To start over.
  bool stopped = false;  ///< Whether it was last told to show no more.

 private:
  /// Of a set of numbers, which bits have been 1, and which 0.
  struct Bits {
    std::uint64_t ones = 0;
    std::uint64_t zeros = 0;

    void add(std::uint64_t value) {
      ones |= value;
      zeros |= ~value;
    }
    [[nodiscard]] bool may_include(std::uint64_t value, std::uint64_t ignore) const {
      return ((value & ones) | (~value & zeros) | ignore) == ~std::uint64_t{0};
    }
  };

  std::uint64_t first_late_order_;
  Bits contexts_;
  Bits tags_;
};

}  // namespace orrery::core
