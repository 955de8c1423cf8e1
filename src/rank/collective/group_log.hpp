#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <utility>

#include "base/time.hpp"
#include "rank/collective/fresh_contexts.hpp"
#include "rank/collective/segment_table.hpp"
#include "rank/session/members.hpp"
#include "wire/broken_groups.hpp"
#include "wire/closed_contexts.hpp"

namespace orrery::rank {

class CollectiveQueue;

/// The groups that have had a collective at this endpoint, whether or not they have a handle now.
///
/// Only their order tells a group's collectives apart, and a loss leaves a gap in that order. So it
/// breaks the group for good, even one that is idle, or has been dropped and may be made again.
class GroupLog {
 public:
  /// Only this and `queue_of` need memory.
  void note_collective(wire::Fingerprint fingerprint, Context context, const RankTable& members,
                       Rank self);
  /// Telling it again of a loss does no harm, until that peer's return has been acknowledged.
  /// For a loss `while_away`, this endpoint is to blame itself.
  void note_loss(wire::PeerId peer, bool while_away = false);
  /// This endpoint was lost with the old agent, and the new one has been told nothing.
  void note_new_agent();

  /// The member whose loss has broken the group.
  [[nodiscard]] std::optional<Rank> culprit(wire::Fingerprint fingerprint, Context context) const;

  /// The closed contexts whose blame is in doubt here, while its culprit could not be asked.
  std::set<Context>& in_doubt() { return in_doubt_; }

  /// Whether the loss or leave of any member makes all the others leave, as in a team's generation.
  bool ends_with_any_member = false;

  FreshContexts& fresh_contexts() { return fresh_contexts_; }
  SegmentTable& segments() { return segments_; }
  /// The queue that all equal groups share.
  std::shared_ptr<CollectiveQueue> queue_of(wire::Fingerprint fingerprint, Context context);

  using Queues = std::list<std::shared_ptr<CollectiveQueue>>;
  /// Takes a queue that a group lets go of, and keeps it until its detached receives have shown
  /// agreement or the group is broken, since that may be made again. After a leave, it takes none.
  /// It uses up one of the empty `places`, and so needs no memory.
  void retire(std::shared_ptr<CollectiveQueue>& queue, Queues& places) {
    if (has_left_) return;
    retired_queues_.splice(retired_queues_.begin(), places, places.begin());
    retired_queues_.front() = std::move(queue);
  }
  /// These two give retired queues. Freeing one takes the session's lock.
  Queues take_unused_queues(const wire::ClosedContexts& closed);
  Queues note_leave() {
    has_left_ = true;
    return std::exchange(retired_queues_, {});
  }

  /// The agent is told of a break only after its grace, which for all so far ends by `end`. They
  /// age in two batches, so that later ones can't keep one back for over twice that time.
  void let_breaks_age(Instant now, Instant end);
  void end_grace();
  /// Broken groups of which the agent is to be told now, or null.
  [[nodiscard]] const wire::BrokenGroups::Block* next_to_tell() const {
    return untold_.empty() ? nullptr : &untold_.front();
  }
  void note_told() { told_.take_front_of(untold_); }

 private:
  /// The groups with one list of members, none of which has been lost since.
  struct Intact {
    RankTable members;
    Rank self;
    wire::BrokenGroups at_stake;
  };

  void break_groups(Intact& intact, Rank culprit);

  /// A fingerprint comes twice if this agent has a new name for a member, as after a rejoin.
  std::multimap<wire::Fingerprint, Intact> intact_;
  wire::BrokenGroups fresh_;
  wire::BrokenGroups ageing_;
  Instant aged_at_;
  wire::BrokenGroups untold_;
  wire::BrokenGroups told_;
  std::set<Context> in_doubt_;
  FreshContexts fresh_contexts_;
  SegmentTable segments_;
  std::map<std::pair<wire::Fingerprint, Context>, std::weak_ptr<CollectiveQueue>> queues_;
  Queues retired_queues_;
  bool has_left_ = false;
};

}  // namespace orrery::rank
