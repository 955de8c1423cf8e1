// The one place that every machine has a link to. It holds the meeting, and afterwards passes on
// orders to stop, joins MPI's fences, and gives the verdict once every machine has finished.
// The agents never need it, so a job can outlive it.
//
//   meeting ── all have joined ──> running ── a stop, or a link lost under `stop` ──> stopping
//      └── too late, or a stop ──> stopped <── all have finished, or took too long ──────┘
#pragma once

#include <list>
#include <map>

#include "launch/acceptor.hpp"
#include "launch/link.hpp"
#include "launch/mpi/names.hpp"

namespace orrery::launch {

class Hub {
 public:
  /// Each is called at most once.
  struct Owner {
    std::function<void()> on_stop;
    /// Follows `on_stop`, when it is known which failure came first.
    std::function<void(const std::string& reason)> on_blame;
    /// The team has ended for some process.
    std::function<void()> on_team_ending;
  };

  /// `meeting_point` is empty on one host.
  Hub(EventLoop& loop, const JobPlan& plan, MeetingPoint meeting_point, Owner owner);

  void admit_local(Descriptor socket) { add_member(true).link->connect(std::move(socket)); }
  /// Every machine is being stopped by a signal, and needs no order.
  void stand_down();
  /// `ended_well` if this launcher knows from its agent that the whole job has.
  void say_goodbye(bool ended_well);

  [[nodiscard]] const std::optional<Failure>& first_failure() const { return first_failure_; }
  [[nodiscard]] bool team_has_finished() const { return team_fate_ == wire::TeamFate::finished; }
  /// Whether all that it said has arrived wherever it is still wanted.
  [[nodiscard]] bool flushed() const;
  [[nodiscard]] bool has_local_links() const;
  [[nodiscard]] bool has_said_goodbye(wire::MachineId machine) const;
  [[nodiscard]] bool has_been_replaced(wire::MachineId machine) const;

 private:
  enum class State : std::uint8_t { meeting, running, stopping, stopped };

  struct Member {
    std::optional<Link> link;
    bool local = false;
    Incarnation name;              ///< By which a remote one asks for its link again.
    std::uint32_t connection = 0;  ///< Rises with each dial.
    std::optional<Join> join;      ///< Set once it has a seat.
    std::optional<std::vector<std::byte>> fence_part;
    bool is_ready = false;  ///< The beginning of the job no longer waits for it.
    bool does_last_work = false;
    bool finished = false;
    bool said_goodbye = false;
    bool gone = false;
    bool replaced = false;
  };

  Member& add_member(bool local);
  void admit(Descriptor socket, const wire::Greeting& greeting);
  void hear(Member& member, Message message);
  void lose(Member& member);
  void stop_waiting_for(Member& member);
  void begin_job();
  void dismiss(ByteView body);
  void hear_of_team(Member& member, const wire::TeamNews& news);
  void check_last_work(Member& member);
  void compare_suspect(const Failure& suspect);

  [[nodiscard]] Outcome<Join> check_join(const Member& member, ByteView body) const;
  void seat(Member& member, ByteView body);
  void unseat(Member& member);
  void hand_out_table_if_all_are_here();
  [[nodiscard]] bool prefers_ipv4() const;
  [[nodiscard]] wire::NetworkAddress own_address(bool ipv4) const;
  void give_up_meeting();

  void note(const Failure& failure);
  void stop(const Failure& failure);
  void give_verdict_if_all_have_finished();
  void blame_unless_cut();
  void blame();

  void add_to_fence(Member& member, Message part);
  void break_fences();
  void broadcast(const Message& message);

  EventLoop& loop_;
  const JobPlan& plan_;
  Owner owner_;
  State state_ = State::meeting;
  std::optional<Acceptor> acceptor_;
  std::list<Member> members_;
  std::vector<Member*> seats_;  ///< By machine.
  std::size_t seated_ = 0;
  std::size_t ready_ = 0;
  std::size_t fence_parts_ = 0;
  std::int32_t fence_protocol_ = 0;  ///< Of those parts.
  bool has_begun_ = false;
  bool fences_broken_ = false;
  bool mpi_lacks_a_rank_ = false;
  std::map<std::string, int> suspects_;  ///< The first process for each explanation.
  NameTable names_;
  wire::TeamFate team_fate_{};
  std::optional<Failure> first_failure_;
  std::optional<Failure> cause_of_stop_;  ///< The first of the failures that stop the job.
  bool decided_ = false;                  ///< Every machine had finished, or was gone.
};

}  // namespace orrery::launch
