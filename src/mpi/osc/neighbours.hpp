// The members of an allocated or shared window that are on this machine, and whose parts this one
// reaches with loads and stores. It is one of them itself.
//
// Each has a nameless file, with a gate for every member, and then its part unless the window is a
// shared one. It opens the gates of those whose beacons it has found, and shuts them for good when
// it loses them. Whatever goes wrong in all this only leaves the accesses to records.
#pragma once

#include <memory>
#include <vector>

#include "mpi/osc/beacon.hpp"
#include "mpi/osc/gate.hpp"

namespace orrery::mpi::osc {

struct Neighbour {
  const Beacon& beacon;
  Gate* gates;  ///< To its part, by rank.
  char* base;
  std::optional<Mapping> mapping;  ///< Unless it is this member.
};

class Neighbours {
 public:
  /// What the gates take of a member's file, in whole pages.
  static std::size_t length_of_gates(int members);

  Neighbours() = default;
  Neighbours(int members, int own_rank) : by_rank_(members), own_rank_(own_rank) {}

  /// This member comes first.
  void add(int rank, Neighbour neighbour);
  /// Null if that member is no neighbour.
  [[nodiscard]] const Neighbour* find(int rank) const {
    return by_rank_.empty() ? nullptr : by_rank_[rank].get();
  }

  /// After this, that member stores nothing more into this one's part.
  void shut_out(int rank) const;
  /// The same for every neighbour's part, since their owners may be slower to hear of a loss.
  void shut_out_everywhere(int rank) const;

 private:
  std::vector<std::unique_ptr<Neighbour>> by_rank_;
  int own_rank_ = 0;
};

}  // namespace orrery::mpi::osc
