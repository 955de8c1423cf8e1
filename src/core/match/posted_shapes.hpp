// The shapes of the receives that wait in one context.
#pragma once

#include <span>

#include "core/match/hash_tables.hpp"
#include "core/match/pattern.hpp"

namespace orrery::core {

/// They are in the order in which they came into use, so that a search can end at the first that
/// is younger than its match. Adding and removing cost the same however many there are.
class PostedShapes {
 public:
  struct Use {
    /// False only if no receive of this shape accepts the tag.
    [[nodiscard]] bool may_accept(Tag tag) const {
      return ((tag.value ^ sample.value) & common_bits) == 0 && receives > 0;
    }

    Shape shape;
    Tag sample;
    std::uint64_t common_bits = 0;  ///< All its receives want these to be as in the sample.
    std::uint64_t first_order = 0;  ///< None of them is older.
    std::size_t receives = 0;
  };

  void add(const Pattern& pattern, std::uint64_t order);
  void remove(const Shape& shape);
  /// Up to half of them are no longer in use.
  [[nodiscard]] std::span<const Use> in_order() const { return std::span{uses_}.subspan(first_); }

 private:
  using Key = std::pair<std::uint64_t, bool>;
  static Key key_of(const Shape& shape) { return {shape.ignore, shape.any_source}; }

  Use* find(const Shape& shape);
  void index();

  reserve::Vector<Use> uses_;
  std::size_t first_ = 0;  ///< Those before it are unused.
  std::size_t unused_ = 0;
  reserve::HashMap<Key, std::size_t> places_;  ///< Of those in use. Empty while they are few.
};

}  // namespace orrery::core
