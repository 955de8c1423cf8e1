// The RankEngines of one machine, with the least agent that will do. That agent has no budgets. It
// passes each message on with its payload, and grants each ring that is asked for.
#pragma once

#include "fuzz/pretended_rank.hpp"

namespace orrery::fuzz {

class RankRig {
 public:
  static constexpr std::size_t rank_count = 3;

  explicit RankRig(std::uint32_t first_capacity = wire::smallest_pair_ring);

  PretendedRank& operator[](std::size_t slot) { return ranks_[slot]; }
  /// The latest ring of the pair, or null.
  [[nodiscard]] PairFile* ring(const PretendedRank& sender, const PretendedRank& receiver) const {
    return rings_[sender.id.slot.value][receiver.id.slot.value].get();
  }

  /// Carries out all that the ranks have asked of the agent.
  void run_agent();
  /// Runs the agent and then each rank, that many times.
  void settle(int rounds = 4);
  /// Exchanges messages until the sender's next one will go through a ring.
  void open_ring(PretendedRank& sender, PretendedRank& receiver);
  /// The answer is thrown away.
  static void ask_for_snapshot(PretendedRank& rank);
  /// Tells the others that the rank has died, which doesn't stop it from running.
  void throw_out(const PretendedRank& rank);

 private:
  void pass_on(PretendedRank& sender, const wire::SendCommand& command);
  void connect(PretendedRank& sender, const wire::PairCommand& command);
  [[nodiscard]] bool are_in_touch(const PretendedRank& one, const PretendedRank& other) const {
    return &one != thrown_out_ && &other != thrown_out_;
  }

  const std::uint32_t first_capacity_;
  std::deque<PretendedRank> ranks_;
  std::array<std::array<std::shared_ptr<PairFile>, rank_count>, rank_count> rings_;
  const PretendedRank* thrown_out_ = nullptr;
  std::uint64_t last_ticket_ = 0;
};

}  // namespace orrery::fuzz
