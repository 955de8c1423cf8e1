// How fast the machines of a simulated team are, and what the team must do about that.
//
// Whatever else fails, a change repeats no step, and takes work only from a machine that is slow.
// With no other fault, it moves only that machine's shards, and comes soon if a sound machine is
// idle. The team starts on sound machines, and does not flap if the fault follows the work.
#pragma once

#include "team/sim/process.hpp"

namespace orrery::team::sim {

class Speeds {
 public:
  /// How often a host looks for work, when it has no news.
  static constexpr Duration poll_interval = 500ms;

  explicit Speeds(World& world) : world_(world) {}

  /// Some machines have more work, and some become slow.
  void plan(bool has_other_faults);
  /// It loses 60% of its time from then on.
  void slow_down(int machine, Instant from) { slow_since_[machine] = from; }

  /// As the agent of a machine would measure it in that view.
  [[nodiscard]] wire::Pace pace_of(int machine, const View& view) const;
  [[nodiscard]] wire::Share trial_on(int machine) const;
  /// Whether the program has that process wait with its save until the slot before has gone on from
  /// its own.
  [[nodiscard]] bool holds_back(const Process& process, std::uint64_t step) const;

  void began_step(const Process& process, std::uint64_t step);
  /// For each view, when its first process enters it.
  void entered(const SharedView& view);

 private:
  [[nodiscard]] bool is_slow(int machine, const View& view) const;
  [[nodiscard]] int machine_of(Rank rank) const;
  void check_change(const View& view);
  void check_is_timely(const View& view) const;

  World& world_;
  std::map<int, Instant> slow_since_;
  std::optional<Slot> heavy_slot_;
  std::optional<Slot> cursed_slot_;  ///< Whichever machine has it is slow.
  bool saves_in_turn_ = false;
  bool has_other_faults_ = false;
  SharedView last_view_;
  std::map<std::uint32_t, std::uint64_t> last_steps_;  ///< By view, the latest that any has begun.
  std::map<std::pair<std::uint32_t, Slot>, std::uint64_t> steps_of_slots_;  ///< Likewise for each.
  int changes_ = 0;
};

}  // namespace orrery::team::sim
