// The traffic of a Larkspur step. Its constants, and the defaults of `Variations`, are the
// benchmark: changing one makes every earlier figure incomparable. docs/benchmarks.md gives them in
// words.
#pragma once

#include "bench/harness/options.hpp"
#include "bench/larkspur/neighbours.hpp"

namespace orrery::bench {

enum class Wildcard : std::uint8_t { none, source, tag };

/// A halo or a block, with how its receive is posted.
struct Message {
  int source = 0;
  int target = 0;
  int index = 0;  ///< Its place in the order of sending, from this source to this target.
  int tag = 0;
  std::uint64_t length = 0;
  bool block = false;
  bool late = false;
  Wildcard wildcard = Wildcard::none;

  friend bool operator==(const Message&, const Message&) = default;
};

struct Node {
  int owner = 0;
  int index = 0;
};

/// One step, as a function of the seed. Any rank can work out its own part, and what it is sent,
/// with work that does not grow with the job.
///
/// Wildcards must not make the step hang, and its matching must be checkable. So between two ranks
/// the halos go in three runs: those received early by source, those received from any source under
/// a tag of their own, and those received late by source. The blocks follow. With receives posted
/// in the order given here, only the any-source ones have a choice, and only among their own.
class Plan {
 public:
  /// With several threads in a rank, the threads' plans have consecutive numbers.
  Plan(const Options& options, Layout layout, const Neighbours& neighbours, int step);

  /// Both in the order of posting. The late receives come last.
  [[nodiscard]] std::vector<Message> sends(int rank) const;
  [[nodiscard]] std::vector<Message> receives(int rank) const;

  /// Where the silent half of the rank's compute starts, as a share of the whole: 0 to 0.5.
  [[nodiscard]] double silence_start(int rank) const;

  /// Every rank's tree has this many nodes, whatever the step.
  [[nodiscard]] static int node_count(const Options& options);
  [[nodiscard]] std::uint64_t length_of(Node node) const;
  [[nodiscard]] static int reads_per_chain(const Options& options);
  /// How many of a chain's reads go to other machines, on average.
  [[nodiscard]] static double remote_reads_per_chain(const Options& options, Layout layout);
  /// The node that a chain reads at `depth`, given the first word of the node that it read last.
  [[nodiscard]] Node follow(int reader, int chain, int depth, std::uint64_t link) const;

 private:
  [[nodiscard]] std::vector<Message> messages(int source, int edge) const;
  [[nodiscard]] std::vector<Message> halos(int source, int edge) const;
  [[nodiscard]] double halo_share(int edge) const;
  struct Block {
    int edge = 0;
    std::uint64_t length = 0;
    bool late = false;
  };
  [[nodiscard]] std::array<Block, 3> blocks(int source) const;
  [[nodiscard]] double late_block_chance(int target) const;
  [[nodiscard]] int hot_rank_beside(int rank) const;
  template <typename... Numbers>
  [[nodiscard]] auto random(Numbers... subject) const;

  const Options& options_;
  Layout layout_;
  const Neighbours& neighbours_;
  int step_;
};

}  // namespace orrery::bench
