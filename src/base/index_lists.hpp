// Circular, doubly linked lists of pool indexes, with the links kept beside the pool.
#pragma once

#include <tuple>
#include <utility>

#include "base/bytes.hpp"
#include "base/pool.hpp"

namespace orrery {

/// Any number of lists, each named by its oldest entry. An index is in at most one.
class IndexLists {
 public:
  void append(PoolIndex& head, PoolIndex index) {
    links_.grow_to(index + 1);
    if (head == no_index) {
      head = index;
      links_[index] = {index, index};
      return;
    }
    const PoolIndex last = std::exchange(links_[head].previous, index);
    links_[last].next = index;
    links_[index] = {last, head};
  }

  /// Returns what heads the list instead, if `index` did.
  PoolIndex unlink(PoolIndex index) {
    const Links links = links_[index];
    if (links.next == index) return no_index;
    links_[links.previous].next = links.next;
    links_[links.next].previous = links.previous;
    return links.next;
  }

  template <typename Wanted>
  [[nodiscard]] PoolIndex find(PoolIndex head, Wanted wanted) const {
    PoolIndex index = head;
    while (index != no_index && !wanted(index)) index = after(head, index);
    return index;
  }

  [[nodiscard]] PoolIndex after(PoolIndex head, PoolIndex index) const {
    return links_[index].next == head ? no_index : links_[index].next;
  }

  [[nodiscard]] PoolIndex newest(PoolIndex head) const { return links_[head].previous; }

  /// Oldest first. `visit` must not change the list.
  template <typename Visit>
  void for_each(PoolIndex head, Visit visit) const {
    std::ignore = find(head, [&](PoolIndex index) { return visit(index), false; });
  }

  void prefetch(PoolIndex index) const { prefetch_line(&links_[index]); }
  void prefetch_neighbours(PoolIndex index) const {
    prefetch(links_[index].previous);
    prefetch(links_[index].next);
  }

 private:
  struct Links {
    PoolIndex previous;
    PoolIndex next;
  };

  ChunkedArray<Links> links_;
};

/// One list, in the order of appending, from which any entry can be removed.
class IndexList {
 public:
  void append(PoolIndex index) { links_.append(head_, index); }
  void remove(PoolIndex index) {
    const PoolIndex next = links_.unlink(index);
    if (index == head_) head_ = next;
  }

  /// `no_index` if it is empty.
  [[nodiscard]] PoolIndex oldest() const { return head_; }
  [[nodiscard]] PoolIndex after(PoolIndex index) const { return links_.after(head_, index); }
  [[nodiscard]] PoolIndex newest() const {
    return head_ == no_index ? no_index : links_.newest(head_);
  }
  [[nodiscard]] PoolIndex before(PoolIndex index) const {
    return index == head_ ? no_index : links_.newest(index);
  }
  template <typename Wanted>
  [[nodiscard]] PoolIndex find(Wanted wanted) const {
    return links_.find(head_, wanted);
  }
  template <typename Visit>
  void for_each(Visit visit) const {
    links_.for_each(head_, visit);
  }
  void prefetch(PoolIndex index) const { links_.prefetch(index); }
  void prefetch_neighbours(PoolIndex index) const { links_.prefetch_neighbours(index); }

 private:
  IndexLists links_;
  PoolIndex head_ = no_index;
};

}  // namespace orrery
