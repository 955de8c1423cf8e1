// The ranks that are making a communicator, and have none yet on which to agree.
//
// Their messages fail as a collective's do: for good and at every member, once one is lost. So
// nobody waits for a member that has already given up.
#pragma once

#include <optional>
#include <vector>

#include "orrery/orrery.hpp"

namespace orrery::mpi::pml {

class Assembly {
 public:
  struct Range {
    std::uint32_t lowest;
    std::uint32_t highest;
  };

  /// `members` are ranks of the world, in any order. `purpose` tells apart the assemblies that the
  /// same members hold at one time. The loss of a bystander fails it too.
  Assembly(std::vector<Rank> members, std::uint64_t purpose, std::vector<Rank> bystanders = {});

  /// Returns the range of all the members' values, or nothing if one has been lost.
  [[nodiscard]] std::optional<Range> compare(std::uint32_t value) const;
  /// It is the same at every member, and tells assemblies apart.
  [[nodiscard]] Tag tag() const { return tag_; }

 private:
  [[nodiscard]] std::optional<Range> trade(Range own, std::size_t distance) const;

  std::vector<Rank> members_;  ///< In order.
  std::vector<Rank> needed_;   ///< With the bystanders, and in order.
  std::size_t own_place_ = 0;
  Tag tag_;
};

}  // namespace orrery::mpi::pml
