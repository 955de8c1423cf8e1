#pragma once

#include <memory>
#include <vector>

#include "base/spin_lock.hpp"
#include "core/collective/signature.hpp"
#include "rank/collective/segment_table.hpp"
#include "rank/session/session.hpp"
#include "rank/session/task.hpp"

namespace orrery::rank {

struct Detach {
  void operator()(RequestState* request) const {
    if (!request->session->inherited()) request->session->detach(*request);
  }
};

/// The handle of a request without a buffer. Dropping it neither cancels that nor waits for it.
using DetachedRequest = std::unique_ptr<RequestState, Detach>;

/// The unfinished collectives of a group, which run one after another in the order of their starts.
/// Only that order tells their messages apart. So equal groups, which are one, share a queue.
class CollectiveQueue {
 public:
  class Entry : public Task {
   public:
    /// Whether all that started before it have left the queue.
    [[nodiscard]] bool is_first() const { return is_first_.load(std::memory_order_acquire); }

   protected:
    ~Entry() = default;

   private:
    friend class CollectiveQueue;
    std::atomic<bool> is_first_ = false;
    Entry* previous_ = nullptr;
    Entry* next_ = nullptr;
  };

  struct Detached {
    DetachedRequest receive;
    collective::Signature expected;
  };

  CollectiveQueue(wire::Fingerprint of, Context in) : fingerprint(of), context(in) {}

  void push(Entry& entry);
  /// Returns the entry that is first because of it, or null.
  Entry* remove(Entry& entry);
  [[nodiscard]] bool empty();

  /// A collective has been left out, so those after it must not run.
  void note_gap() { has_gap_ = true; }
  [[nodiscard]] bool has_gap() const { return has_gap_; }

  // The rest is for the first entry.

  /// The receives that earlier entries have detached, oldest first.
  [[nodiscard]] std::span<const Detached> detached() const {
    return std::span{detached_}.subspan(settled_);
  }
  void add_detached(Detached newest) { detached_.push_back(std::move(newest)); }
  void settle_oldest_detached();
  /// It is aligned to a cache line, and kept for later ones.
  std::byte* scratch(std::size_t length);

  std::shared_ptr<SegmentTable::Entry> segment;  ///< Null unless this member has a region.
  /// A segment needs a pair ring from each member to each, so a group has to earn it.
  struct Search {
    std::size_t delay = 0;    ///< The first calls, which don't count.
    std::uint64_t calls = 0;  ///< Without a segment. The next three are counts of those.
    std::uint64_t next_try = 16;
    std::uint64_t next_look = next_try;
    std::uint64_t last_gain = next_try;
    std::size_t readers = 0;  ///< Of this member's pool, at the last look.
  } search_for_segment;

  // These are for a queue that no group has.

  struct alignas(cache_line_bytes) Line {
    std::array<std::byte, cache_line_bytes> bytes;
  };
  std::unique_ptr<Line[]> take_scratch();
  /// Whether it has a gap, or a detached receive has not shown that its member agrees.
  [[nodiscard]] bool is_in_doubt() const;

  const wire::Fingerprint fingerprint;
  const Context context;

 private:
  SpinLock lock_;
  Entry* last_ = nullptr;
  std::atomic<bool> has_gap_ = false;
  std::vector<Detached> detached_;
  std::size_t settled_ = 0;  ///< So many at its front are empty.
  std::unique_ptr<Line[]> scratch_;
  std::size_t scratch_bytes_ = 0;
};

}  // namespace orrery::rank
