#include "mpi/osc/neighbours.hpp"

namespace orrery::mpi::osc {

void Neighbours::add(Neighbour neighbour) {
  Neighbour& added = *all_.emplace_back(std::make_unique<Neighbour>(std::move(neighbour)));
  by_rank_[added.rank] = &added;
  place_ = own()->place;
  gate_from(added).open();
}

void Neighbours::shut_out(int rank) const {
  if (const Neighbour* user = find(rank)) gate_from(*user).shut(user->beacon.process());
}

void Neighbours::shut_out_everywhere(int rank) const {
  const Neighbour* user = find(rank);
  if (user == nullptr) return;
  for (const auto& owner : all_)
    owner->header.ports()[user->place].gate.shut(user->beacon.process());
}

}  // namespace orrery::mpi::osc
