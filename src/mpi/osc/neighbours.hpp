// The members of a window that are on this machine, and whose headers this one reaches with loads
// and stores. It is one of them itself. In an allocated or shared window it reaches their parts
// too.
//
// Each opens the gates of those whose beacons it has found, and shuts them for good when it loses
// them. Whatever goes wrong in all this only leaves the work to records.
#pragma once

#include <memory>
#include <vector>

#include "mpi/osc/accumulate_lock.hpp"
#include "mpi/osc/beacon.hpp"
#include "mpi/osc/near_lock.hpp"
#include "mpi/osc/record.hpp"

namespace orrery::mpi::osc {

struct Neighbour {
  int rank;
  int place;
  WindowNumber window;
  const Beacon& beacon;
  Header& header;
  char* base;                      ///< Null unless its part is mapped here.
  std::optional<Mapping> mapping;  ///< Of that, unless something else keeps it.
};

class Neighbours {
 public:
  Neighbours() = default;
  explicit Neighbours(int members) : by_rank_(members) {}

  /// This member comes first.
  void add(Neighbour neighbour) {
    Neighbour& added = *all_.emplace_back(std::make_unique<Neighbour>(std::move(neighbour)));
    by_rank_[added.rank] = &added;
    place_ = own()->place;
    gate_from(added).open();
  }

  /// Null if that member is no neighbour.
  [[nodiscard]] const Neighbour* find(int rank) const {
    return by_rank_.empty() ? nullptr : by_rank_[rank];
  }
  /// Null if there are no neighbours.
  [[nodiscard]] const Neighbour* own() const { return all_.empty() ? nullptr : all_[0].get(); }
  [[nodiscard]] const auto& all() const { return all_; }
  [[nodiscard]] bool has_all() const { return all_.size() == by_rank_.size(); }

  // These are this member's ways to a neighbour.
  [[nodiscard]] Gate& gate_to(const Neighbour& owner) const {
    return owner.header.ports()[place_].gate;
  }
  [[nodiscard]] NearLock lock_of(const Neighbour& owner) const { return {owner.header, place_}; }
  [[nodiscard]] AccumulateLock accumulate_lock_of(const Neighbour& owner) const {
    return {owner.header, place_};
  }
  /// Whether that one is alive, has the window, and has not lost this one.
  [[nodiscard]] bool is_open(const Neighbour& owner) const {
    return gate_to(owner).is_open() && owner.beacon.is_lit() && owner.header.window == owner.window;
  }

  /// Whether this member or another has shut that one out of this one's part.
  [[nodiscard]] bool is_shut_out(int rank) const {
    return find(rank) != nullptr && !gate_from(*find(rank)).is_open();
  }

  /// After this, that member stores nothing more into this one's part.
  void shut_out(int rank) const {
    if (const Neighbour* user = find(rank)) gate_from(*user).shut(user->beacon.process());
  }

  /// The same for every neighbour's part, since their owners may be slower to hear of a loss.
  void shut_out_everywhere(int rank) const {
    const Neighbour* user = find(rank);
    if (user == nullptr) return;
    for (const auto& owner : all_)
      owner->header.ports()[user->place].gate.shut(user->beacon.process());
  }

 private:
  [[nodiscard]] Gate& gate_from(const Neighbour& user) const {
    return own()->header.ports()[user.place].gate;
  }

  std::vector<std::unique_ptr<Neighbour>> all_;
  std::vector<Neighbour*> by_rank_;
  int place_ = 0;
};

}  // namespace orrery::mpi::osc
