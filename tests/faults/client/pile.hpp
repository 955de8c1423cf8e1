#pragma once

#include <map>

#include "faults/client/driver.hpp"

namespace orrery::faults {

/// Messages that are received far out of their order, beside the ordinary traffic.
///
/// In each period, every rank piles messages with random tags on three ranks of the first two
/// machines. Those pick at their piles with filters of every shape, and then sweep up the rest.
class Pile {
 public:
  /// Does nothing unless the options ask for it.
  explicit Pile(Driver& driver);

 private:
  void start_period();
  void send(Rank to);
  void pick();
  /// A probe or claim. Returns whether it left a message to be received.
  bool look(Rank from, std::uint64_t filter);
  void sweep(Time end);
  Entry& receive(Rank from, std::uint64_t filter, const std::function<void(const Entry&)>& done);

  Rank some_source();
  std::uint32_t some_tag();
  Time within(Time limit) { return static_cast<Time>(driver_.up_to(limit)); }

  Driver& driver_;
  Group group_;
  /// For each rank that is piled on, how many sends to it are unfinished.
  std::map<Rank, std::size_t> unfinished_;
};

}  // namespace orrery::faults
