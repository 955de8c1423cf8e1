#include "core/match/context_index.hpp"

#include <algorithm>

namespace orrery::core {
namespace {

constexpr std::size_t few = 16;

reserve::Vector<Context> in_order(reserve::Vector<Context> contexts) {
  std::ranges::sort(contexts);
  contexts.erase(std::ranges::unique(contexts).begin(), contexts.end());
  return contexts;
}

}  // namespace

void ContextIndex::add(Context context, ContextQueues& queues) {
  queues.is_listed = unlisted_.size() >= most_unlisted;
  if (!queues.is_listed) unlisted_.insert(context);
}

void ContextIndex::remove(Context context, ContextQueues& queues) {
  unlisted_.erase(context);
  unlist(context, queues);
}

void ContextIndex::list(const Entry& entry, wire::PeerId peer) {
  insert(entry, peer);
  limit_stale_entries(entry);
}

void ContextIndex::list(const Entry& entry, const PostedReceive& receive) {
  insert(entry, receive);
  limit_stale_entries(entry);
}

void ContextIndex::tidy(const Entry& entry) {
  if (entry.queues.size() <= few) list_afresh(entry);
}

reserve::Vector<Context> ContextIndex::concerning(std::span<const wire::PeerId> peers) const {
  reserve::Vector<Context> contexts(unlisted_.begin(), unlisted_.end());
  for (const wire::PeerId peer : peers) {
    for (auto next = listed_.lower_bound({peer, {}}); next != listed_.end() && next->first == peer;
         ++next) {
      contexts.push_back(next->second);
    }
  }
  return in_order(std::move(contexts));
}

reserve::Vector<Context> ContextIndex::concerning(std::span<const wire::MachineId> machines) const {
  reserve::Vector<Context> contexts(unlisted_.begin(), unlisted_.end());
  for (const wire::MachineId machine : machines) {
    for (auto next = listed_.lower_bound({{machine, {}}, {}});
         next != listed_.end() && next->first.machine == machine; ++next) {
      contexts.push_back(next->second);
    }
  }
  return in_order(std::move(contexts));
}

void ContextIndex::insert(const Entry& entry, wire::PeerId peer) {
  if (entry.queues.listed_under.insert(peer.packed()).second) listed_.emplace(peer, entry.context);
}

void ContextIndex::insert(const Entry& entry, const PostedReceive& receive) {
  if (!receive.pattern.any_source()) return insert(entry, receive.pattern.source);
  const ContextMembers* members = entry.members;
  if (members == nullptr || members->has(wire::any_peer, true, receive.order))
    insert(entry, wire::any_peer);
  if (!std::exchange(entry.queues.lists_members, true) && members != nullptr)
    members->for_each([&](wire::PeerId member) { insert(entry, member); });
}

void ContextIndex::unlist(Context context, ContextQueues& queues) {
  for (const std::uint32_t peer : std::exchange(queues.listed_under, {}))
    listed_.erase({wire::PeerId::unpack(peer), context});
  queues.lists_members = false;
}

void ContextIndex::list_afresh(const Entry& entry) {
  unlist(entry.context, entry.queues);
  for (const PoolIndex index : entry.queues.posted.all()) insert(entry, entry.queues.posted[index]);
  entry.queues.for_all_messages([&](const UnexpectedQueue& queue) {
    queue.for_oldest(SIZE_MAX, [&](const Envelope& kept, Stamp) { insert(entry, kept.source); });
  });
}

/// At least half of the entries go each time, which pays for the walk.
void ContextIndex::limit_stale_entries(const Entry& entry) {
  const std::size_t members = entry.members != nullptr ? entry.members->size() : 0;
  if (entry.queues.listed_under.size() > 2 * (entry.queues.size() + members) + few)
    list_afresh(entry);
}

}  // namespace orrery::core
