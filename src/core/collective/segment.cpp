#include "core/collective/segment.hpp"

#include <algorithm>

#include "base/invariant.hpp"
#include "base/streaming_copy.hpp"

namespace orrery::collective {

void Segment::begin_round(Signature signature) {
  ++round_;
  signature_ = signature;
}

/// The first line comes last. The readers poll it, and would take it back between two stores.
void Segment::publish(std::size_t phase, ByteView bytes, std::uint64_t news_of_modes) {
  ORRERY_INVARIANT(phase < phases && bytes.size() <= longest_publication);
  Region::Slot& slot = own_.slots[slot_of(phase)];
  const std::size_t front =
      std::min(bytes.size(), cache_line_bytes - offsetof(Region::Slot, bytes));
  copy_for_other_cores(&slot.bytes[front], bytes.subspan(front));
  copy_bytes(slot.bytes.data(), bytes.first(front));
  slot.signature.store(signature_.value | news_of_modes, std::memory_order_relaxed);
  slot.round.store(round_, std::memory_order_release);
  for (const Member& member : members_) prefetch_line(&member.region->slots[slot_of(phase)]);
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

/// A region that has been taken back may hold anything, so its stamp is looked at last.
Segment::Obstacle Segment::meet(std::size_t phase) {
  awaited_ = members_;
  awaited_phase_ = phase;
  Obstacle obstacle;
  for (const Member& member : members_) {
    const bool is_there = has_published(member, phase);
    const Signature theirs{member.region->slots[slot_of(phase)].signature.load()};
    if (member.has_withdrawn()) return {Obstacle::Kind::withdrawn, member.rank};
    if (is_there && theirs != signature_) {
      if (without_modes(theirs) != without_modes(signature_))
        return {Obstacle::Kind::disagrees, member.rank, theirs};
      obstacle.news_of_modes = modes_differ;
    }
    if (!is_there) obstacle = {Obstacle::Kind::absent, member.rank};
  }
  return obstacle;
}

Segment::Obstacle Segment::read(std::size_t member, std::size_t phase, std::size_t offset,
                                ByteSpan target) {
  ORRERY_INVARIANT(member < members_.size() && offset + target.size() <= longest_publication);
  const Member& writer = members_[member];
  awaited_ = {&writer, 1};
  awaited_phase_ = phase;
  const bool is_there = has_published(writer, phase);
  const Region::Slot& slot = writer.region->slots[slot_of(phase)];
  const Signature theirs{slot.signature.load(std::memory_order_relaxed)};
  if (is_there) copy_bytes(target.data(), ByteView{slot.bytes}.subspan(offset, target.size()));
  std::atomic_thread_fence(std::memory_order_acquire);
  if (writer.has_withdrawn()) return {Obstacle::Kind::withdrawn, writer.rank};
  return {is_there ? Obstacle::Kind::none : Obstacle::Kind::absent, writer.rank, theirs,
          news_of_modes(signature_, theirs)};
}

/// It looks at several lines each time, so that their misses overlap, but not again at those that
/// it has passed. So a look among many members costs no more than among few.
bool Segment::has_news() const {
  constexpr std::size_t lines_at_once = 16;
  while (!awaited_.empty()) {
    const auto next = awaited_.first(std::min(lines_at_once, awaited_.size()));
    bool are_there = true;
    for (const Member& member : next) are_there &= has_published(member, awaited_phase_);
    if (!are_there) return std::ranges::any_of(next, &Member::has_withdrawn);
    awaited_ = awaited_.subspan(next.size());
  }
  return true;
}

bool Segment::awaits(int rank) const {
  const auto member = std::ranges::find(awaited_, rank, &Member::rank);
  return member != awaited_.end() && !has_published(*member, awaited_phase_);
}

/// The others keep the line with the flag in their caches for as long as it is not written.
void Segment::finish_round() {
  succeeded_ = round_;
  own_.finished.store(round_, std::memory_order_release);
  if (own_.is_asleep != 0) own_.is_asleep = 0;
}

}  // namespace orrery::collective
