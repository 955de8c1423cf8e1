#pragma once

#include "bench/harness/run.hpp"
#include "bench/larkspur/plan.hpp"
#include "bench/phases/read_watch.hpp"

namespace orrery::bench {

/// One rank's tree, and its chains of reads through the others' trees. Chain n uses slot n.
class TreeWalk {
 public:
  /// Both collective. `watch` may be null.
  TreeWalk(Run& run, ReadWatch* watch);
  ~TreeWalk();

  /// Untimed: rewrites the tree. The plan must last until `verify`.
  void prepare(const Plan& plan, int step);
  [[nodiscard]] SlotRange slots() const { return {0, chains_.size()}; }

  /// Posts the first read of each chain.
  void start();
  /// Follows each chain whose read has finished. Makes no library call once all have ended.
  void advance(Patience patience = Patience::return_at_once);
  [[nodiscard]] bool finished() const { return unfinished_chains_ == 0; }

  /// Untimed: checks every byte of every node that was read.
  void verify();

 private:
  struct Read {
    Node node;
    ByteSpan bytes;
  };

  void post(Slot chain, std::uint64_t link);
  [[nodiscard]] Pattern pattern_of(Node node) const;

  Run& run_;
  ReadWatch* watch_;
  Buffer tree_memory_;
  ByteSpan tree_;
  Buffer landing_memory_;
  ByteSpan landing_;  ///< What is left of it in this step.
  const Plan* plan_ = nullptr;
  int step_ = 0;
  std::size_t reads_per_chain_ = 0;
  std::vector<std::vector<Read>> chains_;
  std::size_t unfinished_chains_ = 0;
};

}  // namespace orrery::bench
