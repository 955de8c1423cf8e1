// The groups that have lost a member at one endpoint after they had had a collective there. Other
// groups of their contexts are not affected. The library finds them, and tells its agent.
#pragma once

#include <map>
#include <optional>

#include "wire/contexts.hpp"

namespace orrery::wire {

/// A group is its context and its fingerprint. Those with one fingerprint take a bit each.
class BrokenGroups {
 public:
  static constexpr std::uint32_t contexts_in_a_block = 64;

  struct Block {
    Fingerprint fingerprint;
    Context first;               ///< A multiple of `contexts_in_a_block`.
    std::uint64_t contexts = 0;  ///< A bit for each, from `first` up.
    Rank culprit;                ///< In those groups.
  };

  static Block block_of(Fingerprint fingerprint, Context context, Rank culprit) {
    const std::uint32_t place = context.value % contexts_in_a_block;
    return {fingerprint, {context.value - place}, std::uint64_t{1} << place, culprit};
  }

  /// If memory runs out, nothing has changed.
  void add(Block block) {
    Block* alike = nullptr;
    const auto [begin, end] = blocks_.equal_range({block.fingerprint, block.first});
    for (auto entry = begin; entry != end; ++entry) {
      block.contexts &= ~entry->second.contexts;
      if (entry->second.culprit == block.culprit) alike = &entry->second;
    }
    if (alike != nullptr) {
      alike->contexts |= block.contexts;
    } else if (block.contexts != 0) {
      blocks_.emplace(Place{block.fingerprint, block.first}, block);
    }
  }

  /// The member to blame, if the group is here.
  [[nodiscard]] std::optional<Rank> find(Fingerprint fingerprint, Context context) const {
    if (blocks_.empty()) return std::nullopt;
    const Block wanted = block_of(fingerprint, context, no_rank);
    const auto [begin, end] = blocks_.equal_range({fingerprint, wanted.first});
    for (auto entry = begin; entry != end; ++entry) {
      if ((entry->second.contexts & wanted.contexts) != 0) return entry->second.culprit;
    }
    return std::nullopt;
  }

  [[nodiscard]] bool empty() const { return blocks_.empty(); }
  [[nodiscard]] const Block& front() const { return blocks_.begin()->second; }

  // These need no memory.

  void blame(Rank culprit) {
    for (auto& [place, block] : blocks_) block.culprit = culprit;
  }
  void take_all_of(BrokenGroups& other) { blocks_.merge(other.blocks_); }
  void take_front_of(BrokenGroups& other) {
    blocks_.insert(other.blocks_.extract(other.blocks_.begin()));
  }

 private:
  using Place = std::pair<Fingerprint, Context>;

  std::multimap<Place, Block> blocks_;
};

}  // namespace orrery::wire
