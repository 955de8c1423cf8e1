// Faults at random, each sprung in the middle of some protocol, and each with its own remedy.
#pragma once

#include "sim/trial/workload.hpp"

namespace orrery::sim {

enum class Temper : std::uint8_t {
  anything,
  harmless,       ///< Only what must cause no error at all.
  stops,          ///< Mostly stops that are overdue when their machine is cut off.
  flaps,          ///< Mostly harmless outages in quick succession, with a lasting fault among them.
  leavers,        ///< Anything, and many ranks that leave, fail and are restarted.
  holdups,        ///< Anything, and many ranks whose memory is slow, often across another fault.
  stuck_writers,  ///< Anything, and many ranks that end while their writes are stuck.
  addresses,      ///< Anything, and many writers whose successors' addresses outrun their stores.
};

class Mischief {
 public:
  /// If it `suspends`, half of the faults are suspensions of the whole job.
  Mischief(World& world, Workload& workload, Temper temper, bool suspends);

  /// The fault strikes an agent right after it has taken one of the next few steps.
  void arm();
  /// Ends every cut, pause and stop. What is dead by now stays dead.
  void relent();
  /// One more fault, which is never mended.
  void trouble_the_end();

  [[nodiscard]] std::size_t faults() const { return faults_; }

 private:
  void arm_again();
  void strike(Site site);
  void meet_the_card(Site site);
  Duration some_length();
  void undo_after(Duration length, Action remedy);
  Site another_site(Site site);
  Process* running_process(Site site);

  void cut(Site site, std::optional<Duration> length = {});
  void cut_a_tenth(Site site);
  void pause(Site site, std::optional<Duration> length = {});
  void suspend();
  void flap(Site site);
  void stop_rank(Site site);
  void stop_and_cut(Site site);
  void hold_up(Site site);
  void end_a_stuck_writer(Site site);
  void replace_a_writer(Site site);
  void write_and_end(Process& writer, Process& target, Region& region, std::size_t restarts);
  void kill_rank(Site site);
  void kill(Process& process);
  void make_rank_leave(Site site);
  void kill_in_mid_leave(Process& process);
  void restart_once_left(Process& process, Duration within = 2s);
  void replace_agent(Site site);
  void restart_machine(Site site, bool as_zombie);
  void populate(Agent& successor, const Agent& predecessor, const std::set<wire::Slot>& survivors);
  Agent* informant(Site site);
  wire::JobTable table_for(Site site, Agent& informant);
  bool answers(const Agent& agent, Site caller);

  World& world_;
  Workload& workload_;
  Random& random_;
  Temper temper_;
  bool suspends_;
  Instant suspended_until_;
  bool relented_ = false;
  Instant busy_until_;
  std::size_t steps_left_ = 0;
  std::size_t faults_ = 0;
  std::vector<Action> remedies_;
  std::set<std::pair<Site, wire::Slot>> left_;
};

}  // namespace orrery::sim
