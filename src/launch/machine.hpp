// One machine of a job: starts its agent and ranks, and applies the failure policy to them.
//
//   running ── every rank is over for good ──> lingering ── the agent exits ──> done
//      └───── a stop, from here or elsewhere ──────┴──> stopping ── all are reaped ──> done
#pragma once

#include <list>

#include "launch/agent_keeper.hpp"
#include "launch/children.hpp"
#include "launch/link.hpp"
#include "launch/mpi/pmix_server.hpp"
#include "launch/output.hpp"
#include "launch/restart_budget.hpp"

namespace orrery::launch {

class Machine {
 public:
  Machine(const JobPlan& plan, const LocalMachine& place, Seat seat);

  /// Ends this process with the machine's exit status, so PMIx's thread never outlives the rest.
  [[noreturn]] void run();

 private:
  enum class State : std::uint8_t { running, lingering, stopping };

  struct RankProcess {
    RankProcess(EventLoop& loop, Rank its_rank, wire::Slot its_slot, int restarts_per_minute)
        : rank(its_rank),
          slot(its_slot),
          output(loop, STDOUT_FILENO),
          errors(loop, STDERR_FILENO),
          restarts(restarts_per_minute) {}

    Rank rank;
    wire::Slot slot;
    OutputStream output;
    OutputStream errors;
    RestartBudget restarts;
    std::optional<wire::RankExit> over;  ///< Set once it will not run again.
    bool began_mpi = false;
  };

  void start_agent();
  Outcome<> start_pmix();
  void start_ranks();
  void start_rank(RankProcess& rank);

  void on_signal(int number);
  void on_message(std::optional<Message> message);
  void on_ending(const Ending& ending);
  void on_rank_ending(RankProcess& rank, const Ending& ending);
  void on_agent_ending(const Ending& ending);
  void retire(RankProcess& rank, const wire::RankExit& exit);
  void on_mpi_beginning(Rank rank);
  /// Stops the job if a rank is in MPI_Init, and another has ended without ever getting there.
  void check_mpi_can_begin();

  /// Stops the whole job, for a reason found here.
  void fail(const Failure& failure);
  /// Stops this machine, asking its ranks with `signal_number` first.
  void stop(int status, int signal_number);
  void signal_ranks(int number) const;
  [[nodiscard]] bool done() const;

  const JobPlan& plan_;
  const LocalMachine& place_;
  Seat seat_;
  EventLoop loop_;
  std::optional<Link> hub_;
  bool hub_said_goodbye_ = false;
  std::optional<PmixServer> pmix_;
  AgentKeeper agent_;
  RestartBudget agent_restarts_;
  std::list<RankProcess> ranks_;
  std::unordered_map<pid_t, RankProcess*> alive_;
  std::size_t retired_ = 0;
  State state_ = State::running;
  int status_ = 0;
};

}  // namespace orrery::launch
