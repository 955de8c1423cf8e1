#include "mpi/pml/assembly.hpp"

#include <algorithm>
#include <bit>

#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::pml {

/// The tag depends on all that are needed, so no later assembly finds what a failed one has left.
Assembly::Assembly(std::vector<Rank> members, std::uint64_t purpose, std::vector<Rank> bystanders)
    : members_(std::move(members)), needed_(std::move(bystanders)) {
  std::ranges::sort(members_);
  std::ranges::copy(members_, std::back_inserter(needed_));
  std::ranges::sort(needed_);
  const Rank self{ompi_comm_rank(MPI_COMM_WORLD)};
  own_place_ = std::ranges::find(members_, self) - members_.begin();
  tag_ = Tag{hash_of(needed_, hash_of(members_, purpose))};
}

/// By dissemination. It does no harm that a member's value may be counted twice.
std::optional<Assembly::Range> Assembly::compare(std::uint32_t value) const {
  Range range{value, value};
  for (std::size_t distance = 1; distance < members_.size(); distance *= 2) {
    const std::optional<Range> heard = trade(range, distance);
    if (!heard) return std::nullopt;
    range = {std::min(range.lowest, heard->lowest), std::max(range.highest, heard->highest)};
  }
  return range;
}

std::optional<Assembly::Range> Assembly::trade(Range own, std::size_t distance) const {
  Messenger& messenger = *Messenger::instance;
  if (messenger.divided(needed_)) return std::nullopt;
  const std::size_t size = members_.size();
  const Rank to = members_[(own_place_ + distance) % size];
  const Rank from = members_[(own_place_ + size - distance) % size];
  Request receive = messenger.trade(to, from, tag_, std::bit_cast<std::uint64_t>(own));
  while (!receive.test()) {
    if (messenger.divided(needed_)) return std::nullopt;
    opal_progress();
  }
  const Result<Completion> heard = receive.wait();
  if (!heard) return std::nullopt;
  return std::bit_cast<Range>(heard->immediate);
}

}  // namespace orrery::mpi::pml
