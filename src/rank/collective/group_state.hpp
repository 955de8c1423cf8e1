#pragma once

#include <vector>

#include "core/collective/topology.hpp"
#include "rank/api/handles.hpp"
#include "rank/collective/collective_queue.hpp"
#include "rank/collective/schedule_cache.hpp"
#include "rank/collective/whereabouts.hpp"
#include "rank/session/session.hpp"
#include "wire/blame.hpp"
#include "wire/contexts.hpp"

namespace orrery::rank {

using wire::private_contexts;

/// What a group's collectives keep from one to the next. While any is unfinished, only the first in
/// the queue may change it, and others may read only `begun` and `fingerprint`.
struct CollectiveHistory {
  bool begun = false;
  wire::Fingerprint fingerprint;
  /// Set for good, to the member to blame, or to `no_rank` while the culprit is none.
  std::optional<Rank> broken_by;
  /// If that is another's word, and no loss or failure here. It is passed on whole.
  std::optional<wire::Blame> heard;
  bool in_doubt = false;  ///< Whether `heard` is to be weighed once the culprit is a member.
  bool bade_farewell = false;
  bool waited_for_culprit = false;  ///< For a write of it that may have been stuck here.
};

/// What the copies of one Group share.
class GroupState {
 public:
  static Group world(const std::shared_ptr<Session>& session);
  static Result<Group> of_addresses(const std::shared_ptr<Session>& session, Context context,
                                    std::span<const Address> addresses);
  Result<Group> with_context(Context context);
  Result<Group> subgroup(Context context, std::span<const Rank> ranks);
  Result<Rank> add(std::span<const Address> addresses);

  GroupState(std::shared_ptr<Session> session, Members& members, Context context);
  GroupState(const GroupState&) = delete;
  GroupState& operator=(const GroupState&) = delete;
  ~GroupState();

  [[nodiscard]] Session& session() const { return *session_; }
  [[nodiscard]] Context context() const { return context_; }
  [[nodiscard]] Rank self() const { return members_.self.load(std::memory_order_relaxed); }
  [[nodiscard]] int size() const { return members_.size.load(std::memory_order_acquire); }
  [[nodiscard]] bool has(Rank rank) const { return members_.has(rank); }
  Rank rank_of(const PeerEvent& event);
  [[nodiscard]] bool has_a_member_twice() const { return members_.has_one_twice.load(); }
  /// What a value says that the agent of the member `closed_at` has given.
  wire::Blame blame_in(std::uint64_t value, Rank closed_at);
  /// The culprit, if this endpoint's own losses point to the witness instead. Neither need be a
  /// member. It is `any_peer` for a culprit that is out of this group's reach.
  std::optional<wire::PeerId> doubted_culprit(wire::Blame blame);
  /// Breaks the group for that, unless a loss that is known here has.
  void believe(wire::Blame blame);
  /// Breaks the group for that, whomever it has blamed so far.
  void correct(wire::Blame blame);
  /// The value to close the context with, once the group is broken.
  std::uint64_t blame_to_pass_on();

  /// For an operation with a member, or with `any_source`.
  Intent intent(Operation operation, Rank peer) {
    keep_current();
    return {operation, &members_, peer};
  }

  /// The same for a collective. It must not take the membership mutex, whose holder may be the very
  /// thread that advances it. So after a change of agent, it is refused.
  Intent step_intent(Operation operation, Rank peer) {
    return {.operation = operation,
            .members = &members_,
            .peer = peer,
            .urgent = true,
            .fingerprint = &history_.fingerprint,
            .group_made_at = made_at_};
  }

  /// These take any context, and check their other arguments.
  Request send(Context context, Rank to, Tag tag, ByteView data, const SendOptions& options,
               bool synchronous = false);
  Request receive(Context context, Rank from, TagFilter filter, ByteSpan buffer);
  /// These three are for a collective, which has checked its arguments.
  Request send_step(Rank to, wire::SendCommand command, ByteView data, bool may_go_on_alone);
  Request receive_step(Rank from, TagFilter filter, ByteSpan buffer);
  RequestState& probe_for_step(Rank from, TagFilter filter,
                               wire::ReceiveMode mode = wire::ReceiveMode::peek);

  /// Nobody waits for it, or hears if it fails.
  void close_context(Context context, Rank at, std::uint64_t value);
  /// Fails with `group_broken` if the context is closed at that member. Only `Session::detach`
  /// ends it without waiting for the answer.
  RequestState& try_context(Context context, Rank at);
  /// The same for a peer that need not be a member.
  RequestState& try_context(Context context, wire::PeerId at);
  /// The same for a member that has left. The agent here answers, by what that leave has told it.
  /// It answers for any other member too, and never while a write of that one is stuck here.
  RequestState& ask_for_last_word(Context context, Rank leaver);

  /// For a member, at the start of each collective. If the group has grown, none may be unfinished.
  void begin_collective();
  /// Whether it has more members than at its last collective.
  [[nodiscard]] bool has_grown() const {
    return !topology_ || std::cmp_not_equal(topology_->size(), size());
  }
  [[nodiscard]] bool has_unfinished_collectives() const { return queue_ && !queue_->empty(); }
  /// Breaks the group for a collective that will not run here. Any thread may call it.
  void abandon_collectives();
  /// Keeps the loss of an endpoint that is no member from failing the collectives' wildcards.
  void allow_wildcards_in_collectives();
  [[nodiscard]] Context collective_context() const { return {context_.value | private_contexts}; }
  [[nodiscard]] bool has_topology() const { return topology_.has_value(); }
  [[nodiscard]] const collective::Topology& topology() const { return topology_.value(); }
  CollectiveQueue& queue() { return *queue_; }
  ScheduleCache& schedule_cache() { return schedule_cache_; }
  CollectiveHistory& history() { return history_; }
  /// Breaks the group if the log says so. That may be ahead of the reports that have been read, so
  /// it is not for a collective whose last steps may have succeeded.
  void consult_log();
  /// For a broken group: whether its running collective may still try to finish. It may, for a
  /// moment, if the culprit has died, since that may have been after its part.
  [[nodiscard]] bool is_in_grace();
  /// Whether the collectives are broken, by all that has been reported so far.
  bool broken() {
    if (!history_.broken_by && session_->disturbances() != disturbances_seen_) look_for_losses();
    return history_.broken_by.has_value();
  }

  /// Tells a new agent of the members of all groups, the first time that one is used under it.
  /// A task does not, as its thread may be waiting with the mutex held. Its post is then refused.
  void keep_current() {
    if (members_.epoch.load(std::memory_order_relaxed) != session_->epoch()) [[unlikely]] {
      if (session_->is_advancing_a_task()) return;
      const std::lock_guard only_one(session_->membership_mutex());
      reintroduce();
    }
  }

 private:
  /// For an operation in that context, which may be the collectives'.
  Intent intent_in(Context context, Operation operation, Rank peer) {
    return context.value >= private_contexts ? step_intent(operation, peer)
                                             : intent(operation, peer);
  }
  void look_for_losses();
  /// Whether the agent is told anyway that a loss has broken the group with its present members.
  bool is_logged_as_broken();
  void tell_agent_of_self(Epoch epoch, wire::Enrolment change, Context context);
  /// It does nothing more once done, until the group grows. Returns whether it did anything.
  bool find_topology();
  void change_queue(std::shared_ptr<CollectiveQueue> queue);
  std::vector<Whereabouts> whereabouts_of_members();

  /// With the session's lock or the membership mutex.
  [[nodiscard]] Whereabouts whereabouts_of_member(Rank rank) const;

  // These are called with the session's lock.
  [[nodiscard]] wire::Digest digest_of_member(Rank rank) const;
  /// It is `no_rank` for a member of another group, or one that is yet to be added here.
  [[nodiscard]] Rank member_with(wire::Digest digest) const;
  /// Looks among the members and the job's ranks.
  [[nodiscard]] std::optional<wire::PeerId> peer_with(wire::Digest digest) const;
  /// The member to blame for a loss that is known here at first hand, or `no_rank`.
  [[nodiscard]] Rank lost_member() const;
  void break_for(wire::Blame blame);
  void look_for_culprit_among_newcomers();

  // These are called with the membership mutex.
  void reintroduce();
  void reintroduce(Members& members, Epoch epoch);
  void tell_agent(wire::Enrolment change, Context context, std::size_t first_rank) {
    tell_agent_of(members_, members_.epoch, change, context, first_rank);
  }
  void tell_agent_of(const Members& members, Epoch epoch, wire::Enrolment change, Context context,
                     std::size_t first_rank);
  void enroll_in_own_context();
  void hear_earlier_news();
  void leave_own_context();
  Result<Rank> admit(std::span<const Address> addresses);
  void append(std::span<const wire::PeerId> peers, std::span<const Address> addresses);

  const std::shared_ptr<Session> session_;
  Members& members_;
  const Context context_;

  Context enrolled_in_ = context_;  ///< Another group's, if this one is only for collectives.
  bool enrolled_ = false;
  Epoch made_in_;
  PeerLog::Stamp made_at_ = 0;
  std::uint64_t disturbances_seen_ = 0;
  CollectiveHistory history_;
  bool allows_wildcards_ = false;
  std::optional<collective::Topology> topology_;
  std::shared_ptr<CollectiveQueue> queue_;
  GroupLog::Queues places_to_retire_;  ///< One for each queue that it holds, as a drop can't fail.
  ScheduleCache schedule_cache_;
};

}  // namespace orrery::rank
