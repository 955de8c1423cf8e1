#include "mpi/osc/neighbours.hpp"

namespace orrery::mpi::osc {

std::size_t Neighbours::length_of_gates(int members) {
  return in_whole_pages(members * sizeof(Gate));
}

void Neighbours::add(int rank, Neighbour neighbour) {
  by_rank_[rank] = std::make_unique<Neighbour>(std::move(neighbour));
  find(own_rank_)->gates[rank].open();
}

void Neighbours::shut_out(int rank) const {
  if (const Neighbour* user = find(rank)) find(own_rank_)->gates[rank].shut(user->beacon.process());
}

void Neighbours::shut_out_everywhere(int rank) const {
  const Neighbour* user = find(rank);
  for (const auto& owner : by_rank_) {
    if (owner && user != nullptr) owner->gates[rank].shut(user->beacon.process());
  }
}

}  // namespace orrery::mpi::osc
