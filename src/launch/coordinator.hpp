// The process between the user's command and the machines: forks one process for each machine
// that runs on this host, holds the hub where there is one, and settles the exit status.
#pragma once

#include <unordered_map>

#include "launch/children.hpp"
#include "launch/hub.hpp"
#include "launch/job_clock.hpp"
#include "launch/printer.hpp"

namespace orrery::launch {

class Coordinator {
 public:
  /// `guard` is the handle of the process whose end also ends the job.
  Coordinator(const JobPlan& plan, Descriptor guard) : plan_(plan), guard_(std::move(guard)) {}

  /// Returns the job's exit status. Processes may remain, if they could not be ended gently.
  int run();

 private:
  Outcome<> start_machines();
  Outcome<> start_machine(const LocalMachine& machine, const wire::NetworkAddress& meeting_address);
  void open_hub();
  void keep_waking_machine();
  void close_hub();
  void await_hub(Duration patience, const std::function<bool()>& done);
  [[nodiscard]] int status() const;

  void on_signal(int number);
  void on_ending(const Ending& ending);
  void on_stop();
  void interrupt(int number);
  void signal_machines(int number) const;

  const JobPlan& plan_;
  Descriptor guard_;
  MeetingPoint meeting_point_;
  std::vector<Descriptor> machine_sockets_;  ///< Until the hub takes them.
  std::optional<EventLoop> loop_;            ///< Made after the forks, which must not share it.
  std::optional<JobClock> clock_;
  std::optional<Printer> printer_;
  std::optional<Hub> hub_;
  std::unordered_map<pid_t, wire::MachineId> machines_;
  /// The statuses other than 0 that machines have exited with, in order.
  std::vector<std::pair<wire::MachineId, int>> machine_failures_;
  int signal_status_ = 0;  ///< Set if a signal came before any order to stop.
  bool stopping_ = false;
  bool interrupted_ = false;
  bool abandoned_ = false;
};

}  // namespace orrery::launch
