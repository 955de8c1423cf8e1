#include "rank/collective/group_memory.hpp"

namespace orrery::rank {

using collective::Segment;

/// The tries become ever rarer, as a member may never have room.
bool GroupMemory::wants_segment() {
  CollectiveQueue& queue = group_.queue();
  if (++queue.calls_without_segment < queue.next_try_for_segment) return false;
  queue.next_try_for_segment += queue.next_try_for_segment / 4;
  return is_readable_by_all();
}

/// It asks about every member, since that also has the missing ones map this endpoint's pool.
bool GroupMemory::is_readable_by_all() {
  return std::ranges::count_if(group_.topology().beside(), [&](int member) {
           return Rank{member} != group_.self() &&
                  !group_.session().shares_pool_with(
                      group_.step_intent(Operation::send, Rank{member}));
         }) == 0;
}

collective::RegionPlace GroupMemory::offer_region() {
  if (!is_readable_by_all()) return {};
  Session& session = group_.session();
  const Session::Lock held = session.lock();
  const auto& entry = group_.queue().segment =
      session.groups().segments().add(key(), session.send_pool());
  if (!entry) return {};
  return {session.send_pool().offset_of(entry->region), entry->region->stamp};
}

/// A member's pool is missing only if that member is gone, and then no later collective succeeds.
void GroupMemory::make_segment(std::span<const collective::RegionPlace> places) {
  SegmentTable::Entry& entry = *group_.queue().segment;
  std::vector<Segment::Member> members;
  for (const int rank : group_.topology().beside()) {
    const auto [offset, stamp] = places[members.size()];
    const Segment::Region* region = entry.region;
    auto& pool = entry.pools.emplace_back();
    if (Rank{rank} != group_.self()) {
      pool = group_.session().pool_of(group_.step_intent(Operation::receive, Rank{rank}));
      const ByteView bytes = pool ? pool->view(offset, sizeof(Segment::Region)) : ByteView{};
      if (bytes.empty()) return withdraw_region();
      region = reinterpret_cast<const Segment::Region*>(bytes.data());
    }
    members.push_back({rank, region, stamp});
  }
  entry.segment.emplace(*entry.region, std::move(members));
}

void GroupMemory::withdraw_region() {
  Session& session = group_.session();
  const auto entry = std::move(group_.queue().segment);
  const Session::Lock held = session.lock();
  if (entry) session.groups().segments().remove(key(), session.send_pool());
}

}  // namespace orrery::rank
