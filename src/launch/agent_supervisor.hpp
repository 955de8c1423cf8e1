// A machine's agent, and its successors at the same post.
#pragma once

#include <set>

#include "launch/event_loop.hpp"
#include "launch/seat.hpp"

namespace orrery::launch {

class AgentSupervisor {
 public:
  AgentSupervisor(EventLoop& loop, const JobPlan& plan, const LocalMachine& machine, Seat& seat)
      : loop_(loop), plan_(plan), machine_(machine), seat_(seat) {}

  /// The agent then waits for `release`.
  Outcome<> start();
  /// False while its program is being loaded.
  [[nodiscard]] bool has_spoken() const { return news_.heard_at != Instant{} || process() == 0; }
  void release() { tell(wire::start_signal); }
  /// Starts a new incarnation, and tells it of the ranks that are `over`, and of any order to stop.
  Outcome<> replace(const std::vector<wire::RankExit>& over);
  /// The agent's process has been reaped. Returns what it knew of the job's end, if it saw that.
  std::optional<wire::JobEnding> bury();

  /// When the rank's latest process began to leave the job, or was found dead, unless that was
  /// before `earliest`.
  std::optional<Instant> departure_of(wire::Slot slot, Rank rank, Instant earliest);
  void forget_departure(wire::Slot slot, Rank rank);
  /// The machines whose start of the meeting has been found replaced since the last call.
  std::vector<wire::MachineId> take_rejoined() { return std::exchange(news_.rejoined, {}); }

  void tell(const wire::RankExit& exit);
  void tell(const wire::RankPause& pause);
  /// Its successors are told too.
  void tell(const wire::TeamNews& news);
  [[nodiscard]] const wire::TeamNews& team_news() const { return news_.team; }
  /// No rank will run again. The agent exits once the other machines no longer need it.
  void finish();
  /// Has the agent tell the other machines.
  void order_stop(int status);
  [[nodiscard]] const wire::StopOrder& stop_order() const { return news_.stop; }
  /// It has a regular pulse once it has been released.
  [[nodiscard]] Duration silence() const { return Clock::now() - news_.heard_at; }
  /// Later than all that the agent has told of, and earlier than all that its death has caused.
  [[nodiscard]] Instant earliest_death() const { return news_.ran_at + 1ns; }
  /// Ends the agent without a word to the other machines. It may write the rest of its trace.
  void dismiss();
  void signal(int number) const;

  /// 0 if there is none.
  [[nodiscard]] pid_t process() const { return agent_.process; }

 private:
  void flush();
  /// False if the socket has no room. The flush is then repeated soon.
  bool send(ByteView packet);

  EventLoop& loop_;
  const JobPlan& plan_;
  const LocalMachine& machine_;
  Seat& seat_;
  bootstrap::AgentNews news_{Clock::now() - seat_.table.age};
  bootstrap::OwnedAgent agent_;
  std::optional<wire::JobEnding> earlier_ending_;  ///< What the agents before it have known.
  /// What each agent leaves to the next, by engine. None if its death stops the job.
  std::vector<Descriptor> ledgers_;
  /// What a paused agent's socket had no room for. At most one for each slot.
  std::vector<wire::RankExit> untold_;
  std::set<wire::Slot> stopped_;
  std::set<wire::Slot> untold_pauses_;  ///< They are of later processes than the untold exits.
  std::optional<wire::StopOrder> untold_stop_;
  wire::TeamNews own_team_news_;
  wire::TeamNews told_team_news_;
  std::uint8_t ordered_status_ = 0;
  bool finished_ = false;
  pid_t dismissed_ = 0;
  bool retry_is_due_ = false;
};

}  // namespace orrery::launch
