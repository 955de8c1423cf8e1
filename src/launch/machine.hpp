// One machine of a job: starts its agent and ranks, and applies the failure policy to them.
//
//   running ── every rank is over for good ──> lingering ── the agent exits ──> done
//      └───── a stop, from here or elsewhere ──────┴──> stopping ── all are reaped ──> done
//
// A real machine is done only once it has the hub's verdict too, where that could matter.
#pragma once

#include <unistd.h>

#include <list>
#include <set>

#include "base/error_deadline.hpp"
#include "launch/agent_supervisor.hpp"
#include "launch/children.hpp"
#include "launch/job_clock.hpp"
#include "launch/mpi/servers.hpp"
#include "launch/mpi/singleton_watch.hpp"
#include "launch/output.hpp"
#include "launch/restart_budget.hpp"
#include "launch/team_notes.hpp"
#include "launch/verdict.hpp"

namespace orrery::launch {

class Machine {
 public:
  /// How long its agent may take to pass an order to stop on. It outlasts the wait for a cut.
  static constexpr TimeLimit longest_passing_on = Link::silence_limit + 5s;
  /// Ranks pass the end of their team on for this long. One that hasn't heard by then never will.
  static constexpr TimeLimit straggler_patience = at_least(5s);

  /// For when the team has ended for some process, after which one that stays stopped would hold
  /// the job up for ever. It is woken and not killed, as the team may yet go on with it.
  static void keep_waking_stragglers(JobClock& clock);

  Machine(const JobPlan& plan, const LocalMachine& place, Seat seat, SingletonWatcher watcher);

  /// Ends this process with the machine's exit status, so PMIx's thread never outlives the rest.
  [[noreturn]] void run();

 private:
  enum class State : std::uint8_t { running, lingering, stopping };

  /// Each run of a rank may leave text for a stalled reader, so restarts wait while there is more.
  static constexpr std::size_t backlog_limit = 64 * mebibyte;

  /// How the agent is told of that failure.
  static constexpr wire::RankExit lost_output{.slot = wire::no_slot, .status = exit_status::failed};

  struct RankProcess {
    RankProcess(Machine& machine, Rank its_rank, wire::Slot its_slot);

    [[nodiscard]] bool runs() const;
    /// Whether it has ended, and the rest of its group may have more to print.
    [[nodiscard]] bool may_still_print() const;
    void signal(int number) const;

    Rank rank;
    wire::Slot slot;
    OutputStream output;
    OutputStream errors;
    RestartBudget restarts;
    std::optional<wire::RankExit> over;  ///< Set once it will not run again.
    wire::TeamFate team_fate{};          ///< As it has said itself.
    bool crashed = false;                ///< Whether its last process has failed by its own doing.
    std::uint16_t run = 0;               ///< Counts its failures under `recover`, and may wrap.
    int lonely_runs = 0;                 ///< Its failures since it last heard from its team.
    bool began_mpi = false;
    bool speaks_pmi = false;
    bool has_last_words = false;  ///< While a stop waits for its filter.
    Instant ended_at;
    pid_t process = 0;  ///< Until it is reaped.
    pid_t group = 0;  ///< Set if it has been reaped, and the rest of its group has been given time.
    pid_t last_group = 0;
    Duration time_to_print{};         ///< What its filter has had of the grace.
    std::optional<Ending> unsettled;  ///< Acted on when the rest of its group has ended.
    bool asked = false;               ///< To end. From then on, nothing that it does is a failure.
  };

  /// For a loop that the system has refused something. Its processes end with this one.
  [[noreturn]] void give_up() const;
  void clean_up_if_orphaned() const;
  void start_agent();
  void tell_hub_if_ready();
  void tell_steward(int failure);
  void watch_steward();
  Outcome<> start_mpi_servers();
  void finish_watch_if_needless();
  void start_ranks();
  void start_rank_soon(RankProcess& rank);
  void start_rank(RankProcess& rank);
  [[nodiscard]] std::optional<Failure> spawn(RankProcess& rank);

  void on_signal(int number);
  void suspend();
  void resume();
  void on_message(std::optional<Message> message);
  void lose_hub();
  [[nodiscard]] bool spares_group(const Ending& ending) const;
  void on_ending(const Ending& ending);
  void settle_by_force(RankProcess& rank, pid_t group);
  void settle_before_stop();
  void settle(RankProcess& rank);
  void on_rank_ending(RankProcess& rank, const Ending& ending);
  [[nodiscard]] Failure failure_of(const RankProcess& rank, const Ending& ending);
  /// Returns the cause to stop the job, if the rank may not be started again.
  [[nodiscard]] std::optional<Failure> spend_restart(RankProcess& rank, Failure failure);
  void note_during_stop(RankProcess& rank, const Failure& failure);
  void on_agent_ending(const Ending& ending);
  void replace_agent();
  void retire(RankProcess& rank, const wire::RankExit& exit);
  void on_mpi_beginning(MpiProtocol protocol, Rank rank);
  /// Stops the job if a rank is in MPI_Init, and another has ended without ever getting there.
  void check_mpi_can_begin();

  void signal_ranks(int number) const;
  [[nodiscard]] bool stops_at_failure() const {
    return plan_.options.on_failure == FailurePolicy::stop;
  }

  // machine_team.cpp
  [[nodiscard]] bool recovers() const { return plan_.options.on_failure == FailurePolicy::recover; }
  void introduce_team(const RankProcess& rank, bootstrap::Environment& environment) const;
  void on_abort(const wire::AbortNote& note);
  void on_team_note(const wire::TeamNote& note);
  /// After a failure that is left to the team. A program that has outlived its wrapper is killed.
  void close_run(RankProcess& rank);
  [[nodiscard]] bool is_of_closed_run(const wire::TeamNote& note) const;
  /// Also passes on whatever has changed of `team_`.
  void learn_of_team(wire::TeamFate fate);
  void end_stragglers();
  /// Whether its failure is left to the team, and so is none of the job's.
  [[nodiscard]] bool is_expendable(const RankProcess& rank) const;
  /// Whether the failed rank is to be started again for its team. That spends one of its restarts.
  bool replaces_for_team(RankProcess& rank);
  /// A start that fails is one more death of the rank.
  void lose_unstarted(RankProcess& rank, const Failure& failure);
  /// Ends this machine's ranks for good, since it can have no agent. The team goes on without them.
  void withdraw_from_team(const std::string& reason);
  [[nodiscard]] std::optional<Failure> team_failure() const;

  // machine_stop.cpp
  void tell_hub(const Message& message) const;
  void act_on_agents_news();
  void on_rejoin(wire::MachineId machine);
  void note(const Failure& failure, Message::Kind kind);
  /// For a failure that would have stopped the job, if it had been found first.
  void note_further_cause(const Failure& failure);
  void carry_on_after(const Failure& failure, std::string_view remark);
  void lose_output(Rank rank, int error);
  /// Stops the whole job, for a reason found here.
  void fail(const Failure& failure);
  /// Has the agents carry the order to stop, where the hub may not reach every machine.
  void pass_stop_on(int status);
  [[nodiscard]] bool gives_orders_through_agent() const;
  [[nodiscard]] bool is_passing_stop_on() const;
  void review_passing_stop_on(Duration spent);
  /// Stops this machine. A rank that has just left the job may be the cause, and gets time to exit.
  void stop_for(const Failure& failure);
  void suspect_ending_agent();
  /// Stops this machine, and passes the signal on.
  void interrupt(int number);
  /// As part of a stop, in which the filter of a rank that has ended may finish first.
  void end_after_last_words(RankProcess& rank);
  void ask_to_end(RankProcess& rank, int number);
  /// Takes whatever step of a stop has become possible.
  void wind_down();
  void explain_stop() const;
  void await_last_words(RankProcess& rank, Duration waited, EventLoop::Action then);
  void await_last_output();
  void finish_once_printed();
  void finish();
  [[nodiscard]] bool needs_agent_to_run() const;
  void watch_agent(Duration silence);
  void await_verdict();
  [[nodiscard]] bool awaits_hub() const;
  [[nodiscard]] bool coordinator_sees_whole_job() const;
  [[nodiscard]] bool done() const;
  /// Returns the exit status, and gives its reason unless that has been done.
  int conclude();
  void flush_output();
  void check_output() const;

  const JobPlan& plan_;
  const LocalMachine& place_;
  const pid_t coordinator_ = ::getppid();
  Seat seat_;
  EventLoop loop_;
  JobClock clock_{loop_};
  Printer printer_{loop_};
  Verdict verdict_{seat_.hub != nullptr};
  bool hub_is_gone_ = !seat_.hub;
  bool link_has_ended_ = !seat_.hub;
  bool hub_is_replaced_ = false;
  bool knows_of_rejoin_ = false;
  NameRequests name_requests_;
  std::optional<MpiServers> mpi_;
  SingletonWatcher watcher_;  ///< Until `singletons_` takes it over.
  std::optional<SingletonWatch> singletons_;
  AgentSupervisor agent_;
  RestartBudget agent_restarts_;
  std::list<RankProcess> ranks_;
  std::unordered_map<pid_t, RankProcess*> alive_;
  std::size_t retired_ = 0;
  State state_ = State::running;
  std::set<std::string> named_;  ///< The failures that it has carried on after.
  std::string cause_of_stop_;
  std::string why_mpi_cannot_begin_;  ///< Empty until a rank, anywhere, has ended without it.
  int interruption_ = 0;  ///< The status, if a signal came before any other cause to stop.
  int told_failure_ = 0;  ///< The last that the steward has been told.
  bool is_ready_ = false;
  bool has_begun_ = false;  ///< Its ranks have been started.
  bool interrupted_ = false;
  bool passes_stop_on_ = false;
  bool last_words_are_out_ = false;
  bool agent_is_suspect_ = false;  ///< It was ending when the stop began, and is yet to be reaped.
  bool has_finished_ = false;
  bool told_hub_all_ = false;
  bool explained_ = false;
  bool output_is_lost_ = false;
  TeamNotes team_notes_{loop_, std::bind_front(&Machine::on_team_note, this),
                        std::bind_front(&Machine::is_of_closed_run, this),
                        std::bind_front(&Machine::on_abort, this)};
  wire::TeamNews team_;
  bool has_withdrawn_from_team_ = false;
  bool has_told_why_team_failed_ = false;
  int status_of_last_loss_ = exit_status::failed;
  int status_after_giving_up_ = exit_status::failed;
  bool over_ = false;  ///< Only the output is left.
};

}  // namespace orrery::launch
