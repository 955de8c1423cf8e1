#include "rank/collective/segment_table.hpp"

#include "base/invariant.hpp"

namespace orrery::rank {
namespace {

using Region = collective::Segment::Region;

bool is_still_read(const SegmentTable::Entry& entry) {
  for (std::size_t member = 0; entry.segment && member < entry.pools.size(); ++member) {
    const auto& pool = entry.pools[member];
    if (pool && !pool->is_orphaned && entry.segment->is_needed_by(entry.segment->members()[member]))
      return true;
  }
  return false;
}

}  // namespace

std::shared_ptr<SegmentTable::Entry> SegmentTable::find(Key key) const {
  const auto found = entries_.find(key);
  return found != entries_.end() ? found->second : nullptr;
}

std::shared_ptr<SegmentTable::Entry> SegmentTable::add(Key key, SendPool& pool) {
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto& [other_key, other] = *next++;
    if (other.use_count() == 1 && !is_still_read(*other)) remove(other_key, pool);
  }
  if (entries_.size() == limit) return nullptr;
  auto entry = std::make_shared<Entry>();
  const bool is_new = entries_.emplace(key, entry).second;
  ORRERY_INVARIANT(is_new);
  const ByteSpan block = pool.take_for_neighbours(sizeof(Region));
  if (block.empty()) {
    entries_.erase(key);
    return nullptr;
  }
  entry->region = new (block.data()) Region(pool.fresh_stamp());
  return entry;
}

void SegmentTable::remove(Key key, SendPool& pool) {
  ORRERY_INVARIANT(entries_.contains(key));
  Region* region = entries_.extract(key).mapped()->region;
  region->stamp = 0;
  pool.give_back_from_neighbours(std::as_bytes(std::span{region, 1}));
}

}  // namespace orrery::rank
