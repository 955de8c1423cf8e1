// A group's scratch, and its segment in the send pools of its members on this machine.
#pragma once

#include "core/collective/runner.hpp"
#include "rank/collective/group_state.hpp"

namespace orrery::rank {

class GroupMemory final : public collective::GroupMemory {
 public:
  explicit GroupMemory(GroupState& group) : group_(group) {}

  std::byte* scratch(std::size_t length) override { return group_.queue().scratch(length); }
  collective::Segment* segment() override {
    const auto& entry = group_.queue().segment;
    return entry && entry->segment ? &*entry->segment : nullptr;
  }

  /// The tries become ever rarer, as a member may never have room. So do the looks for readers,
  /// once those find no more. Many members need many rings, and so wait for more calls.
  bool wants_segment() override {
    CollectiveQueue::Search& search = group_.queue().search_for_segment;
    constexpr std::size_t most_without_delay = 32;
    if (search.delay + most_without_delay < group_.topology().beside().size()) {
      ++search.delay;
      return false;
    }
    if (++search.calls >= search.next_look) {
      const std::size_t readers = count_readers();
      if (std::exchange(search.readers, readers) < readers) search.last_gain = search.calls;
      search.next_look = search.calls + 1 + (search.calls - search.last_gain) / 4;
    }
    if (search.calls < search.next_try) return false;
    search.next_try += search.next_try / 4;
    return is_readable_by_all();
  }

  collective::RegionPlace offer_region() override {
    if (!is_readable_by_all()) return {};
    Session& session = group_.session();
    const Session::Lock held = session.lock();
    const auto& entry = group_.queue().segment =
        session.groups().segments().add(key(), session.send_pool());
    if (!entry) return {};
    return {session.send_pool().offset_of(entry->region), entry->region->stamp};
  }

  /// A member's pool is missing only if that member is gone, and then no later collective succeeds.
  void make_segment(std::span<const collective::RegionPlace> places) override {
    SegmentTable::Entry& entry = *group_.queue().segment;
    std::vector<collective::Segment::Member> members;
    for (const int rank : group_.topology().beside()) {
      const auto [offset, stamp] = places[members.size()];
      const collective::Segment::Region* region = entry.region;
      auto& pool = entry.pools.emplace_back();
      if (Rank{rank} != group_.self()) {
        pool = group_.session().pool_of(group_.step_intent(Operation::receive, Rank{rank}));
        const ByteView bytes =
            pool ? pool->view(offset, sizeof(collective::Segment::Region)) : ByteView{};
        if (bytes.empty()) return withdraw_region();
        region = reinterpret_cast<const collective::Segment::Region*>(bytes.data());
      }
      members.push_back({rank, region, stamp});
    }
    entry.segment.emplace(*entry.region, std::move(members));
  }

  void withdraw_region() override {
    Session& session = group_.session();
    const auto entry = std::move(group_.queue().segment);
    const Session::Lock held = session.lock();
    if (entry) session.groups().segments().remove(key(), session.send_pool());
  }

 private:
  /// A question about a member has that map this endpoint's pool. The agent refuses a flood of
  /// those, so the count stops after a few, and each member begins with another.
  std::size_t count_readers() {
    constexpr std::size_t most_asked_at_once = 8;
    const std::span<const int> members = group_.topology().beside();
    const std::size_t own = group_.topology().index_on_machine();
    std::size_t readers = 1;
    for (std::size_t step = 1; step < members.size() && step - readers < most_asked_at_once;
         ++step) {
      const Rank member{members[(own + step) % members.size()]};
      if (group_.session().shares_pool_with(group_.step_intent(Operation::send, member))) ++readers;
    }
    return readers;
  }

  bool is_readable_by_all() { return count_readers() == group_.topology().beside().size(); }
  [[nodiscard]] SegmentTable::Key key() const {
    return {group_.queue().fingerprint, group_.queue().context};
  }

  GroupState& group_;
};

}  // namespace orrery::rank
