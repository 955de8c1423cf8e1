#include "mpi/pml/communicator.hpp"

#include <algorithm>
#include <functional>

#include "base/invariant.hpp"
#include "wire/mpi_contexts.hpp"

namespace orrery::mpi::pml {
namespace {

/// A communicator's number has 16 bits.
constexpr int generation_shift = wire::mpi_communicator_shift + 16;
constexpr std::uint64_t any_generation = ~std::uint64_t{0} << generation_shift;

/// Communicators that are made in a row take turns in so many, and their threads so share no lock.
constexpr std::uint32_t contexts_in_a_block = 16;

Context first_context_for(std::span<const Rank> members, std::uint32_t number) {
  const auto hash = static_cast<std::uint32_t>(hash_of(members, number / numbers_per_context));
  return {wire::first_mpi_context + hash % wire::mpi_context_count - hash % contexts_in_a_block};
}

void discard(Claim claim, Peers& peers, const auto& in_world) {
  const Completion message = claim.message();
  const bool awaited =
      (message.immediate & synchronous_bit) != 0 ||
      ((message.immediate & ~stamp_mask) != 0 && message.length > longest_buffer_only);
  if (awaited && message.peer != no_rank) peers.reject(in_world(message.peer), std::move(claim));
}

void discard(const Group& group, Rank from, std::uint32_t number, std::uint32_t tags, Peers& peers,
             const auto& in_world) {
  const TagFilter all(Tag{std::uint64_t{number} << wire::mpi_communicator_shift},
                      any_generation | tags);
  while (auto claim = group.claim(from, all)) discard(std::move(*claim), peers, in_world);
}

/// Null if the agent refuses. The last holder takes it out of `groups`.
std::shared_ptr<const Group> share_group(Context context, const std::vector<Rank>& named,
                                         const Peers& peers, Communicator::Groups& groups) {
  const auto entry = groups.try_emplace({context, named}).first;
  if (auto shared = entry->second.lock()) return shared;
  auto group = peers.world().subgroup(context, named);
  if (!group) {
    groups.erase(entry);
    return nullptr;
  }
  std::shared_ptr<const Group> shared(new Group(std::move(*group)), [&groups, entry](Group* last) {
    groups.erase(entry);
    delete last;
  });
  entry->second = shared;
  return shared;
}

}  // namespace

void discard_messages(Mailbox mailbox, Peers& peers) {
  const Result<Group> everybody = peers.world().with_context(mailbox.context);
  if (everybody)
    discard(*everybody, any_source, mailbox.number, UINT32_MAX, peers, std::identity{});
}

std::vector<Rank> ranks_in_world(ompi_group_t* group) {
  std::vector<Rank> ranks;
  for (int rank = 0; rank < ompi_group_size(group); ++rank) {
    const opal_process_name_t name = ompi_group_get_proc_name(group, rank);
    const bool ours = name.jobid == OMPI_PROC_MY_NAME->jobid;
    ranks.push_back(ours ? Rank{static_cast<std::int32_t>(name.vpid)} : no_rank);
  }
  return ranks;
}

std::vector<Rank> members_of(MPI_Comm comm) {
  std::vector<Rank> members = ranks_in_world(comm->c_local_group);
  if (OMPI_COMM_IS_INTER(comm))
    std::ranges::copy(ranks_in_world(comm->c_remote_group), std::back_inserter(members));
  std::ranges::sort(members);
  return members;
}

std::uint64_t hash_of(std::span<const Rank> ranks, std::uint64_t seed) {
  const auto mix = [](std::uint64_t value) {
    value *= 0x9e3779b97f4a7c15;
    return value ^ value >> 32;
  };
  std::uint64_t hash = mix(seed);
  for (const Rank rank : ranks) hash = mix(hash + static_cast<std::uint64_t>(rank.value) + 1);
  return hash;
}

Tenancy tenancy_of(MPI_Comm comm, std::uint32_t number) {
  const std::vector<Rank> members = members_of(comm);
  return {first_context_for(members, number), hash_of(members, 0)};
}

Context next_collective_context(MPI_Comm comm, std::uint32_t number,
                                const Generations& generations) {
  const std::vector<Rank> members = members_of(comm);
  return wire::mpi_collective_context(static_cast<std::uint32_t>(hash_of(members, 0)), number,
                                      generations.peek(hash_of(members, number)));
}

std::unique_ptr<Communicator> Communicator::create(MPI_Comm comm, const Peers& peers,
                                                   Generations& generations, Groups& groups) {
  std::unique_ptr<Communicator> made(new Communicator);
  made->number_ = ompi_comm_get_cid(comm);
  made->named_ = ranks_in_world(comm->c_remote_group);
  made->others_ = made->named_.size() - std::ranges::count(made->named_, peers.world().rank());
  made->members_ = members_of(comm);
  if (made->members_.front() == no_rank) return nullptr;
  const Context for_collectives = next_collective_context(comm, made->number_, generations);
  made->generation_ = generations.next(hash_of(made->members_, made->number_));
  made->identity_ = hash_of(made->members_, std::uint64_t{made->generation_} << 32 | made->number_);

  made->tenancy_ = {first_context_for(made->members_, made->number_), hash_of(made->members_, 0)};
  const Context context{made->tenancy_.first.value + made->number_ % contexts_in_a_block};
  made->group_ = share_group(context, made->named_, peers, groups);
  if (made->group_ == nullptr) return nullptr;
  auto group = made->group_->with_context(for_collectives);
  if (!group) return nullptr;
  made->group_for_collectives_ = std::move(*group);
  made->review(peers);
  return made;
}

/// This endpoint has no other use for the contexts below 2^30. Each context for collectives has its
/// own share of those.
Context Communicator::take_spare_context() {
  static_assert(wire::mpi_context_count * spare_contexts == 1U << 30);
  ORRERY_INVARIANT(has_spare_context());
  const std::uint32_t share = group_for_collectives_.context().value - wire::first_mpi_context;
  return {share * spare_contexts + contexts_taken_++};
}

Tag Communicator::tag_for(int tag) const {
  return {std::uint64_t{generation_} << generation_shift |
          std::uint64_t{number_} << wire::mpi_communicator_shift | static_cast<std::uint32_t>(tag)};
}

TagFilter Communicator::filter_for(int tag) const {
  return tag == MPI_ANY_TAG ? TagFilter(tag_for(0), INT32_MAX) : TagFilter(tag_for(tag));
}

void Communicator::discard_messages(Peers& peers, bool of_collectives) const {
  discard(*group_, any_source, number_, of_collectives ? UINT32_MAX : INT32_MAX, peers,
          [&](Rank rank) { return in_world(rank.value); });
}

void Communicator::discard_messages_from(Rank member, Peers& peers) const {
  discard(*group_, member, number_, INT32_MAX, peers,
          [&](Rank rank) { return in_world(rank.value); });
}

void Communicator::discard_claims(Peers& peers) {
  for (const auto& [address, claim] : std::exchange(claims, {}))
    discard(std::move(*claim), peers, [&](Rank rank) { return in_world(rank.value); });
}

void Communicator::review(const Peers& peers) {
  lost_ = std::ranges::count_if(named_, [&](Rank rank) { return peers.is_lost(rank); });
  divided_ = divided_ || peers.divided(members_);
  if (divided_) broken_ = true;
}

bool Communicator::revoke(Rank culprit, Peers& peers) {
  if (divided_ || std::exchange(revoked_, true)) return false;
  broken_ = true;
  if (culprit == peers.world().rank()) peers.tell(members_, Revocation{identity_, culprit});
  return true;
}

void Communicator::share_fate_of(const Communicator& whole, const Peers& peers) {
  members_ = whole.members_;
  identity_ = whole.identity_;
  review(peers);
}

bool Communicator::refuses(int rank, int tag, const Peers& peers) const {
  if (is_collective(tag) && broken_ && (divided_ || tag != farewell_tag)) return true;
  if (rank == MPI_PROC_NULL) return false;
  if (rank != MPI_ANY_SOURCE) return peers.is_lost(in_world(rank));
  return lost_ > reported_.size() || (lost_ > 0 && lost_ >= others_);
}

void Communicator::note_report(int rank, int tag, const Peers& peers) {
  if (is_collective(tag) && !reported_.empty()) return;
  const bool names_one = names_a_rank(rank, tag);
  for (const Rank member : names_one ? std::span(named_).subspan(rank, 1) : std::span(named_)) {
    if (peers.is_lost(member)) reported_.insert(member);
  }
}

}  // namespace orrery::mpi::pml
