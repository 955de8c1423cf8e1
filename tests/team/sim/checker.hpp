// Holds a simulated team to the contract, from what its processes do and not from how they reason.
//
// Safety: a view has one successor, no view starts before a confirmed step, a slot starts from the
// right shards, the team finishes only if every slot has, and a process holds two checkpoints at
// most. Liveness: once the passing faults are over, the team finishes, and soon, unless lasting
// losses have taken its quorum, too many of its processes, or as many racks as there are copies.
// An agreement stands in the next view if all slots have recorded it, and only if all survivors
// have. If it runs on for long enough, it also takes back every live process, and fills its slots
// again. Each checkpoint is confirmed with as many copies, as far apart, as the members allow.
// A speaker that dies or stops takes no other process out of a view.
#pragma once

#include <set>

#include "team/sim/process.hpp"

namespace orrery::team::sim {

class Checker {
 public:
  explicit Checker(World& world) : world_(world) {}

  void entered(const Process& process, const SharedView& view);
  void restored(const Process& process);
  void saved(const Process& process, Label label);
  void recorded(const Process& process, Agreement agreement);
  /// After each of the process's events.
  void inspect(const Process& process, const std::map<ShardId, Label>& shards);
  void judge_the_end();

  [[nodiscard]] std::size_t view_count() const { return views_.size(); }
  [[nodiscard]] bool finished() const { return finished_at_.has_value(); }

 private:
  void note_confirmed(std::uint32_t view, std::uint64_t step);
  void check_agreements();
  void check_copies(const View& view);
  void check_is_whole(const View& view);
  /// Whether the contract lets the team stop, if the machine `absent` counts as lost too.
  [[nodiscard]] bool may_stop(int absent) const;
  [[nodiscard]] bool may_have_lost_a_shard(int absent) const;
  [[nodiscard]] bool is_there(const View& view, Rank rank, int absent) const;

  World& world_;
  std::map<std::uint32_t, SharedView> views_;
  std::map<std::uint32_t, std::uint64_t> confirmed_steps_;  ///< The latest in each view.
  std::map<std::uint32_t, std::size_t> finished_slots_;     ///< How many in each view.
  std::vector<Instant> entry_times_;                        ///< Of each view's first process.
  std::map<Agreement, std::set<Rank>> recorders_;
  std::uint32_t calm_checkpoints_ = 0;  ///< How many were confirmed when nothing hindered a repair.
  std::optional<Instant> finished_at_;
  std::uint32_t finished_in_ = 0;
};

}  // namespace orrery::team::sim
