// Measures how this machine's ranks, cores and links have spent the last few seconds.
#pragma once

#include <map>

#include "agent/insight/recent_rates.hpp"
#include "agent/sessions.hpp"
#include "wire/pace.hpp"

namespace orrery::agent {

/// It asks the kernel about each process once a second, and about different ones at different
/// ticks. It never waits for a rank.
class PaceMeter {
 public:
  PaceMeter(const Sessions& sessions, core::Engine& engine)
      : sessions_(sessions), engine_(engine), directory_(engine.directory()) {}

  /// True if it is time to `publish`.
  bool tick(Instant now);
  /// Gives the ranks that want it the pace of the whole machine.
  void publish(absl::FunctionRef<wire::Pace()> of_machine) const;
  [[nodiscard]] wire::Pace pace() const;

 private:
  /// The sums of a process's WaitAccounts, in seconds.
  struct Waits {
    double waited = 0;
    double count = 0;
    double sampled = 0;
    double sampled_cpu = 0;
  };
  struct Process {
    std::optional<wire::Slot> slot;  ///< Nothing once it has no session.
    Waits waits;
    double waited_at_last_tick = 0;
    Duration ran{};
    Instant active_at;
    ipc::CoreSet cores;
    RecentRates<7> recent;
  };
  struct Link {
    Duration intake_busy{};
    double busy = 0;
    double stalled = 0;
    RecentRates<3> recent;
  };
  /// Shares of the time, added up over some cores.
  struct CoreShares {
    double count = 0;
    double busy = 0;
    double interrupts = 0;
    double stolen = 0;
  };

  /// Returns how long the mean process has waited since the last tick.
  double read_accounts(Instant now);
  static void read_clocks(pid_t id, Process& process);
  void read_cores();
  void watch_links(Instant now, double span, double waited);
  [[nodiscard]] bool is_active(const Process& process) const;
  [[nodiscard]] CoreShares shares_of(const ipc::CoreSet& cores) const;
  [[nodiscard]] wire::RankPace pace_of(const Process& process, double foreign) const;

  const Sessions& sessions_;
  const core::Engine& engine_;
  const core::Directory& directory_;
  const ipc::CoreSet own_cores_ = ipc::cores_of(0);
  std::uint64_t ticks_ = 0;
  Instant ticked_at_ = Clock::now();
  std::map<pid_t, Process> processes_;
  std::map<wire::MachineId, Link> links_;
  std::vector<RecentRates<3>> cores_;  ///< By the kernel's number.
  RecentRates<1> own_cpu_;
};

}  // namespace orrery::agent
