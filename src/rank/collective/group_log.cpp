#include "rank/collective/group_log.hpp"

#include <algorithm>

#include "rank/collective/collective_queue.hpp"

namespace orrery::rank {

void GroupLog::note_collective(wire::Fingerprint fingerprint, Context context,
                               const RankTable& members, Rank self) {
  if (culprit(fingerprint, context)) return;
  const auto [begin, end] = intact_.equal_range(fingerprint);
  auto found =
      std::find_if(begin, end, [&](const auto& entry) { return entry.second.members == members; });
  if (found == end) found = intact_.emplace(fingerprint, Intact{members, self});
  found->second.at_stake.add(wire::BrokenGroups::block_of(fingerprint, context, no_rank));
}

void GroupLog::note_loss(wire::PeerId peer, bool while_away) {
  for (auto entry = intact_.begin(); entry != intact_.end();) {
    const Rank lost = entry->second.members.rank_of(peer);
    if (lost != no_rank) break_groups(entry->second, while_away ? entry->second.self : lost);
    entry = lost != no_rank ? intact_.erase(entry) : std::next(entry);
  }
}

void GroupLog::note_new_agent() {
  for (auto& [fingerprint, intact] : intact_) break_groups(intact, intact.self);
  intact_.clear();
  end_grace();
  untold_.take_all_of(told_);
}

std::optional<Rank> GroupLog::culprit(wire::Fingerprint fingerprint, Context context) const {
  for (const wire::BrokenGroups* groups : {&told_, &untold_, &ageing_, &fresh_}) {
    if (const auto found = groups->find(fingerprint, context)) return found;
  }
  return std::nullopt;
}

void GroupLog::let_breaks_age(Instant now, Instant end) {
  if (now < aged_at_) return;
  untold_.take_all_of(ageing_);
  ageing_.take_all_of(fresh_);
  aged_at_ = end;
}

void GroupLog::end_grace() {
  untold_.take_all_of(ageing_);
  untold_.take_all_of(fresh_);
}

std::shared_ptr<CollectiveQueue> GroupLog::queue_of(wire::Fingerprint fingerprint,
                                                    Context context) {
  std::weak_ptr<CollectiveQueue>& known = queues_[{fingerprint, context}];
  std::shared_ptr<CollectiveQueue> queue = known.lock();
  if (queue) return queue;
  known = queue = std::make_shared<CollectiveQueue>(fingerprint, context);
  queue->segment = segments_.find({fingerprint, context});
  return queue;
}

/// It looks at a few for each that is retired, which keeps the list short at a fixed cost.
GroupLog::Queues GroupLog::take_unused_queues(const wire::ClosedContexts& closed) {
  constexpr int most_looks = 3;
  Queues unused;
  for (int look = 0; look < most_looks && !retired_queues_.empty(); ++look) {
    const std::shared_ptr<CollectiveQueue>& queue = retired_queues_.front();
    const Context steps{queue->context.value | wire::private_contexts};
    if (queue.use_count() > 1) {
      retired_queues_.pop_front();
    } else if (queue->is_in_doubt() && !closed.find(steps) && !culprit(queue->fingerprint, steps)) {
      retired_queues_.splice(retired_queues_.end(), retired_queues_, retired_queues_.begin());
    } else {
      queues_.erase({queue->fingerprint, queue->context});
      unused.splice(unused.end(), retired_queues_, retired_queues_.begin());
    }
  }
  return unused;
}

void GroupLog::break_groups(Intact& intact, Rank culprit) {
  intact.at_stake.blame(culprit);
  fresh_.take_all_of(intact.at_stake);
}

}  // namespace orrery::rank
