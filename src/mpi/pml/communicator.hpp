// What the component keeps for one of MPI's communicators.
//
// Its number is part of each tag, which keeps its messages apart from those of all that exist
// beside it. So is its generation, for those that came before. The context comes from who its
// members are. So the agent fails a wildcard for the loss of those and no others, however often
// Open MPI has used the number before.
#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "mpi/open_mpi.hpp"
#include "mpi/pml/generations.hpp"
#include "mpi/pml/peers.hpp"

namespace orrery::mpi::pml {

/// Open MPI's collectives are made of messages with such tags.
constexpr bool is_collective(int tag) {
  return tag < MPI_ANY_TAG;
}

/// The end of a message with such a tag may allow a nonblocking collective its next step, which
/// that takes in Open MPI's progress loop.
constexpr bool is_of_schedule(int tag) {
  return tag <= MCA_COLL_BASE_TAG_NONBLOCKING_BASE;
}

/// The blocking collectives have these.
constexpr bool is_stamped(int tag) {
  return tag <= MCA_COLL_BASE_TAG_ALLGATHER && tag >= MCA_COLL_BASE_TAG_SCATTERV;
}

/// Whether a message is the program's own, and has a particular rank at its other end.
constexpr bool names_a_rank(int rank, int tag) {
  return !is_collective(tag) && rank != MPI_ANY_SOURCE;
}

/// None of Open MPI's has these.
inline constexpr int some_collective_tag = -3;
/// The ranks meet with this in MPI_Finalize, which only a loss can fail.
inline constexpr int farewell_tag = -5;

/// A process of another job is `no_rank`.
std::vector<Rank> ranks_in_world(ompi_group_t* group);
/// Of both groups, in order.
std::vector<Rank> members_of(MPI_Comm comm);
std::uint64_t hash_of(std::span<const Rank> ranks, std::uint64_t seed);

/// Where the messages of a communicator go, and those of its other generations.
struct Mailbox {
  Context context;
  std::uint32_t number;

  auto operator<=>(const Mailbox&) const = default;
};

/// So many numbers in a row give a set of members the same block of contexts for its messages.
inline constexpr std::uint32_t numbers_per_context = 4096;

/// The first of those, and a hash of the members. If two sets shared one, a wildcard in either
/// would fail for a loss in the other.
using Tenancy = std::pair<Context, std::uint64_t>;
Tenancy tenancy_of(MPI_Comm comm, std::uint32_t number);
/// What a new communicator would get with that number.
Context next_collective_context(MPI_Comm comm, std::uint32_t number,
                                const Generations& generations);

/// As `Communicator::discard_messages`, once the communicator is gone.
void discard_messages(Mailbox mailbox, Peers& peers);

class Communicator {
 public:
  /// Those that have the same context and name the same ranks share a group, which spares the
  /// agent a list of its members for each.
  using Groups = std::map<std::pair<Context, std::vector<Rank>>, std::weak_ptr<const Group>>;

  /// Null if the agent refuses, or if a member is of another job.
  static std::unique_ptr<Communicator> create(MPI_Comm comm, const Peers& peers,
                                              Generations& generations, Groups& groups);
  /// Open MPI has a place for this in its own communicator.
  static Communicator* of(MPI_Comm comm) {
    return reinterpret_cast<Communicator*>(comm->c_pml_comm);
  }

  // These may be called without the messenger's lock.

  /// Whom a call can name. In an intercommunicator that is the remote group.
  [[nodiscard]] const Group& group() const { return *group_; }
  /// The same members, in a context that is this communicator's alone.
  [[nodiscard]] const Group& group_for_collectives() const { return group_for_collectives_; }
  /// The members may start their persistent collectives in different orders, so each of those takes
  /// a context of its own. None comes back, since the members don't free them together either.
  [[nodiscard]] bool has_spare_context() const { return contexts_taken_ < spare_contexts; }
  Context take_spare_context();
  [[nodiscard]] Rank in_world(int rank) const { return named_[rank]; }
  [[nodiscard]] Mailbox mailbox() const { return {group_->context(), number_}; }
  [[nodiscard]] Tenancy tenancy() const { return tenancy_; }
  [[nodiscard]] Tag tag_for(int tag) const;
  /// A member whose count is wrongly 0 leaves out a message or a receive. The next then has another
  /// stamp than its partner.
  [[nodiscard]] std::uint64_t stamp_for(int tag) const {
    return is_stamped(tag) ? (blocking_calls + forks.taken()) << stamp_shift & stamp_mask : 0;
  }
  /// MPI_ANY_TAG doesn't match the collectives' messages.
  [[nodiscard]] TagFilter filter_for(int tag) const;

  // The rest need the messenger's lock.

  /// Drops the messages that have arrived and were never received, also of earlier generations. The
  /// sends of synchronous ones fail, and any that was unfinished can still be cancelled.
  void discard_messages(Peers& peers, bool of_collectives = true) const;
  void discard_messages_from(Rank member, Peers& peers) const;
  /// The same for those that a matched probe has taken.
  void discard_claims(Peers& peers);
  /// Each belongs to an MPI_Message.
  std::map<const Claim*, std::unique_ptr<Claim>> claims;

  // Losses.

  void review(const Peers& peers);
  /// The collectives of an intercommunicator take some steps on a communicator of its local group,
  /// which must therefore break with it.
  void share_fate_of(const Communicator& whole, const Peers& peers);
  /// Whether the collectives fail, which is for good.
  [[nodiscard]] bool broken() const { return broken_; }
  void break_collectives() { broken_ = true; }
  /// Whether they fail only because a member has, with nobody lost.
  [[nodiscard]] bool is_only_revoked() const { return revoked_ && !divided_; }
  /// Breaks the collectives because that member has failed by itself. It is the one that tells all
  /// the others. Returns false if they had been revoked or divided already.
  bool revoke(Rank culprit, Peers& peers);
  /// The same at every member, and for the local group of an intercommunicator as for the whole.
  [[nodiscard]] std::uint64_t identity() const { return identity_; }
  [[nodiscard]] std::span<const Rank> members() const { return members_; }
  /// Whether a call with this rank and tag fails without being posted.
  /// A wildcard does until some call has reported the loss, and for good if nobody else is left.
  [[nodiscard]] bool refuses(int rank, int tag, const Peers& peers) const;
  /// A call with this rank and tag has reported a loss. One that names a rank tells of that rank
  /// alone. A collective fails for good, so it tells nothing once any loss has been reported.
  void note_report(int rank, int tag, const Peers& peers);

  /// How many failures the messenger had counted when the making began here, and when it ended. If
  /// those differ, another member may not have come as far as this one.
  std::uint64_t failures_before_making = 0;
  std::optional<std::uint64_t> failures_after_making;

  /// Only the thread that makes a collective call takes one, and so it may read how many.
  Forks forks;
  std::atomic<bool> is_at_fork = false;  ///< Until that call returns.
  std::uint64_t blocking_calls = 0;      ///< The program's collectives, as that thread counts them.
  SkippedCalls skipped_calls;
  /// How many nonblocking collectives have been held back for those, and how many have then begun.
  std::atomic<std::uint64_t> held_calls = 0;
  std::atomic<std::uint64_t> released_calls = 0;
  /// Whether the latest one is to be held back. Only the thread that is in that call uses this.
  bool must_hold_call = false;
  /// Why this member has revoked the collectives, until a call has told the program.
  std::atomic<int> own_error = MPI_SUCCESS;

 private:
  static constexpr std::uint32_t spare_contexts = 64;

  Communicator() = default;

  std::shared_ptr<const Group> group_;
  Group group_for_collectives_;
  Tenancy tenancy_;
  std::uint64_t identity_ = 0;
  std::uint32_t number_ = 0;
  std::uint16_t generation_ = 0;
  std::uint32_t contexts_taken_ = 0;
  std::vector<Rank> named_;    ///< The ranks in the world of the members of `group_`.
  std::vector<Rank> members_;  ///< The same for both groups, in order.
  std::size_t others_ = 0;     ///< How many of `named_` are not this rank.
  std::size_t lost_ = 0;       ///< How many of `named_`.
  std::set<Rank> reported_;    ///< Those of the lost ones that some call has told of.
  bool divided_ = false;       ///< Whether a member is lost to this one, or to another.
  bool revoked_ = false;
  std::atomic<bool> broken_ = false;
};

inline Rank source_of(int rank) {
  return rank == MPI_ANY_SOURCE ? any_source : Rank{rank};
}

}  // namespace orrery::mpi::pml
