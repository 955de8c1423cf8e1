// Containers that go on growing for a while after the heap has run dry.
//
// The library must not throw, and has to take in messages and news whether or not there is memory.
// So these fall back on one reserve for the whole process, whose pages are untouched until
// then. They throw only once that is used up too.
#pragma once

#include <cstddef>
#include <deque>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <vector>

namespace orrery::reserve {

/// The memory is aligned as for `operator new`.
void* allocate(std::size_t bytes);
void deallocate(void* memory, std::size_t bytes) noexcept;
/// The reserve starts with 2 MB, and stays as it is if the heap can't spare the rest. The next two
/// are false until this has been called, and whenever the heap can refill the reserve.
void grow_to(std::size_t bytes);
/// A third is used. Work that can be refused should be, to leave the rest for work that can't.
bool is_low();
/// An eighth is left, or 1 MB. Even work that can't be refused must wait, or it might not finish.
bool is_spent();
/// For work that may take more than that: whether the reserve or the heap has so much just now.
bool could_allocate(std::size_t bytes);

template <typename Value>
struct Allocator {
  using value_type = Value;

  Allocator() = default;
  template <typename Other>
  Allocator(const Allocator<Other>& /*other*/) {}  // NOLINT(*-explicit-*)

  // NOLINTBEGIN(bugprone-sizeof-expression)
  Value* allocate(std::size_t count) {
    static_assert(alignof(Value) <= alignof(std::max_align_t));
    return static_cast<Value*>(reserve::allocate(count * sizeof(Value)));
  }
  void deallocate(Value* values, std::size_t count) {
    reserve::deallocate(values, count * sizeof(Value));
  }
  // NOLINTEND(bugprone-sizeof-expression)
  friend bool operator==(Allocator, Allocator) = default;
};

struct Deleter {
  template <typename Value>
  void operator()(Value* value) const {
    std::destroy_at(value);
    Allocator<Value>().deallocate(value, 1);
  }
};

template <typename Value>
using Vector = std::vector<Value, Allocator<Value>>;
template <typename Value>
using Deque = std::deque<Value, Allocator<Value>>;
template <typename Value>
using List = std::list<Value, Allocator<Value>>;
template <typename Value>
using Set = std::set<Value, std::less<Value>, Allocator<Value>>;
template <typename Key, typename Value>
using Map = std::map<Key, Value, std::less<Key>, Allocator<std::pair<const Key, Value>>>;
template <typename Value>
using Unique = std::unique_ptr<Value, Deleter>;

template <typename Value, typename... Arguments>
Unique<Value> make_unique(const Arguments&... arguments) {
  const auto give_back = [](Value* memory) { Allocator<Value>().deallocate(memory, 1); };
  std::unique_ptr<Value, decltype(give_back)> memory(Allocator<Value>().allocate(1), give_back);
  std::construct_at(memory.get(), arguments...);
  return Unique<Value>(memory.release());
}

}  // namespace orrery::reserve
