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
  bool wants_segment() override;
  collective::RegionPlace offer_region() override;
  void make_segment(std::span<const collective::RegionPlace> places) override;
  void withdraw_region() override;

 private:
  std::size_t count_readers();
  bool is_readable_by_all() { return count_readers() == group_.topology().beside().size(); }
  [[nodiscard]] SegmentTable::Key key() const {
    return {group_.queue().fingerprint, group_.queue().context};
  }

  GroupState& group_;
};

}  // namespace orrery::rank
