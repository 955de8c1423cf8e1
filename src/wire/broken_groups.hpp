// The groups that have lost a member at one endpoint after they had had a collective there. Other
// groups of their contexts are not affected. The library finds them, and tells its agent.
#pragma once

#include <map>
#include <optional>

#include "wire/contexts.hpp"

namespace orrery::wire {

/// A group is its context and its fingerprint. Those with one fingerprint take a bit each, and
/// consecutive blocks of them that are full share an entry.
class BrokenGroups {
 public:
  static constexpr std::uint32_t contexts_in_a_block = 64;

  struct Block {
    Fingerprint fingerprint;
    Context first;                     ///< A multiple of `contexts_in_a_block`.
    std::uint64_t contexts = 0;        ///< A bit for each, from `first` up.
    Rank culprit;                      ///< In those groups.
    std::uint32_t further_blocks = 0;  ///< So many after it are full, as it is then itself.

    [[nodiscard]] Context last() const {
      return {first.value + further_blocks * contexts_in_a_block + (contexts_in_a_block - 1)};
    }
  };

  static Block block_of(Fingerprint fingerprint, Context context, Rank culprit) {
    const std::uint32_t place = context.value % contexts_in_a_block;
    return {fingerprint, {context.value - place}, std::uint64_t{1} << place, culprit};
  }

  /// If memory runs out, nothing has changed.
  void add(Block block) {
    if (block.further_blocks > 0) {
      runs_.emplace(Place{block.fingerprint, block.last()}, block);
      return;
    }
    if (run_with(block.fingerprint, block.first) != nullptr) return;
    const auto [begin, end] = blocks_.equal_range({block.fingerprint, block.first});
    auto alike = end;
    for (auto entry = begin; entry != end; ++entry) {
      block.contexts &= ~entry->second.contexts;
      if (entry->second.culprit == block.culprit) alike = entry;
    }
    if (alike != end) {
      alike->second.contexts |= block.contexts;
      if (alike->second.contexts == UINT64_MAX) add_to_runs(blocks_.extract(alike));
    } else if (block.contexts != 0) {
      blocks_.emplace(Place{block.fingerprint, block.first}, block);
    }
  }

  /// The member to blame, if the group is here.
  [[nodiscard]] std::optional<Rank> find(Fingerprint fingerprint, Context context) const {
    if (empty()) return std::nullopt;
    if (const Block* run = run_with(fingerprint, context)) return run->culprit;
    const Block wanted = block_of(fingerprint, context, no_rank);
    const auto [begin, end] = blocks_.equal_range({fingerprint, wanted.first});
    for (auto entry = begin; entry != end; ++entry) {
      if ((entry->second.contexts & wanted.contexts) != 0) return entry->second.culprit;
    }
    return std::nullopt;
  }

  [[nodiscard]] bool empty() const { return blocks_.empty() && runs_.empty(); }
  [[nodiscard]] const Block& front() const {
    return (blocks_.empty() ? runs_ : blocks_).begin()->second;
  }

  // These need no memory.

  void blame(Rank culprit) {
    for (auto& [place, block] : blocks_) block.culprit = culprit;
    for (auto& [place, run] : runs_) run.culprit = culprit;
  }
  void take_all_of(BrokenGroups& other) {
    blocks_.merge(other.blocks_);
    runs_.merge(other.runs_);
  }
  void take_front_of(BrokenGroups& other) {
    if (other.blocks_.empty()) {
      runs_.insert(other.runs_.extract(other.runs_.begin()));
    } else {
      blocks_.insert(other.blocks_.extract(other.blocks_.begin()));
    }
  }

 private:
  using Place = std::pair<Fingerprint, Context>;
  using Blocks = std::multimap<Place, Block>;

  [[nodiscard]] const Block* run_with(Fingerprint fingerprint, Context context) const {
    const auto run = runs_.lower_bound({fingerprint, context});
    const bool has_it = run != runs_.end() && run->second.fingerprint == fingerprint &&
                        run->second.first <= context;
    return has_it ? &run->second : nullptr;
  }

  /// It joins the run that ends just before it.
  void add_to_runs(Blocks::node_type full) {
    Block& block = full.mapped();
    full.key().second = block.last();
    const auto before = runs_.find({block.fingerprint, {block.first.value - 1}});
    if (before != runs_.end() && before->second.culprit == block.culprit) {
      block = before->second;
      ++block.further_blocks;
      runs_.erase(before);
    }
    runs_.insert(std::move(full));
  }

  Blocks blocks_;
  Blocks runs_;  ///< The full ones, by their last contexts. A group breaks once, so none overlap.
};

}  // namespace orrery::wire
