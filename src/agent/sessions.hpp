// The processes attached to this agent.
//
// A round looks only at the sessions that are alert. Where there are many, one that has had neither
// a command nor a report for a tick becomes dormant. Its rank is told that the agent sleeps, and so
// rings with its next command.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <memory>

#include "agent/evening/evener.hpp"
#include "agent/lenders.hpp"
#include "agent/reporter.hpp"
#include "agent/starvation_guard.hpp"
#include "agent/unmapper.hpp"
#include "core/engine.hpp"
#include "ipc/cores.hpp"
#include "ipc/couriers.hpp"
#include "ipc/death_mark.hpp"
#include "ipc/local_socket.hpp"
#include "os/poller.hpp"

namespace orrery::agent {

/// What the other ends of an endpoint's pair rings map.
struct PairFiles {
  Descriptor channel;  ///< For the senders.
  Descriptor pool;     ///< For the receivers.
  /// The rings to it that other engines have yet to hand to their senders. The Crew guards them.
  /// Each has its serial, as a later ring of the same sender and name takes an earlier one's place.
  std::map<std::pair<Incarnation, wire::RingName>, std::pair<std::uint64_t, Descriptor>> rings;
};

struct Session {
  Session(Descriptor local_socket, Descriptor process_handle, Mapping channel_memory,
          ipc::RankMemory rank_memory);

  [[nodiscard]] bool has_died() const { return ipc::DeathMark::is_on(channel.rank_death); }
  /// Also true if a failed copy has found the process gone. It makes no system call.
  [[nodiscard]] bool is_exiting() const { return has_died() || memory.was_found_gone(); }
  [[nodiscard]] bool has_commands() const { return commands.ready() && !ended; }
  /// As `Host::share_ring`. It never waits for either rank.
  [[nodiscard]] bool share_ring_to(const Session& receiver, const wire::PairNotice& notice) const;
  /// Sends them ahead of the notice that has this serial.
  [[nodiscard]] bool hand_over(std::uint64_t serial, std::span<const int> files) const;
  [[nodiscard]] bool takes_hand_over() const;

  Descriptor socket;
  std::size_t unread_limit = 0;  ///< With more hand-overs than this in its socket, it gets none.
  Descriptor process;
  Descriptor doorbell = os::make_doorbell();
  std::shared_ptr<PairFiles> pair_files;  ///< Null if descriptors are short.
  Incarnation incarnation;
  std::shared_ptr<Mapping> mapping;  ///< A polling thread may keep it a little longer.
  ipc::Channel& channel;
  ipc::RankMemory memory;  ///< A thread that has the engine lock makes no call on it.
  ipc::RingReader commands;
  Reporter reporter;
  ipc::Couriers couriers;

  core::Endpoint* endpoint = nullptr;  ///< Null once the core has released the session.
  bool ended = false;                  ///< The process is gone, or has been thrown out.
  bool is_alert = false;
  bool was_used = false;  ///< Since the last tick.
  ipc::PulseWatch pulse{core::tick_interval, memory.process()};
  /// The lanes that were left behind in a step, and use this session until that ends.
  std::atomic<int> late_users = 0;
  bool last_batch_was_slow = false;  ///< It belongs to the thread that has the rank's batch.
};

/// A process that has proved the secret. It is admitted once its memory has been tried.
struct Newcomer {
  /// For a thread without the engine lock, as it may wait for the process.
  void find_way_in() { has_way_in = session->memory.find_way_in(); }

  std::unique_ptr<Session> session;
  wire::AttachRequest request;
  bool has_way_in = false;
};

class Sessions {
 public:
  /// Callers that have not proved the secret yet. One more pushes the oldest out.
  static constexpr std::size_t applicant_limit = 1024;
  /// A look at so many costs a round less than a doorbell costs a rank.
  static constexpr std::size_t most_always_alert = 32;

  Sessions(const Settings& settings, const wire::AgentPlan& plan, const wire::JobTable& table,
           Descriptor listener, const os::Poller& poller, core::Engine& engine, ipc::Cores& cores,
           Lenders& lenders);

  Session& operator[](core::SessionId id) { return *by_id_.find(id.value)->second; }

  /// What is written there goes out with the next `flush`.
  Reporter& reporter_of(core::SessionId id) {
    Session& session = (*this)[id];
    note_use(session);
    return session.reporter;
  }

  void for_each(const auto& visit) const {
    for (const core::SessionId id : active_) visit(std::as_const(*by_id_.at(id.value)));
  }

  void on_event(os::Token token);
  /// For a thread that has taken events, and can't pass them on. It needs no lock.
  void note_lost_events() { has_lost_events_ = true; }
  [[nodiscard]] bool has_newcomers() const { return !newcomers_.empty(); }
  /// The caller has it find a way in, and then passes it to `admit`, which may yet refuse it.
  std::shared_ptr<Newcomer> take_newcomer();
  const Session* admit(Newcomer& newcomer);
  /// Takes a batch of commands from each rank. Returns how many there were.
  std::size_t take_commands();
  /// The commands since the last call, except those about pair rings. A rank that lends its core is
  /// woken by such commands, so if they counted as traffic, lending would keep itself going.
  std::size_t take_operation_count() { return std::exchange(operations_, 0); }
  [[nodiscard]] bool has_commands() const;
  void flush(Instant now);
  /// Heartbeats the agent's pulse, and feels each rank's.
  void tick(Instant now);
  void heartbeat(Instant now);
  /// No rank is accused of its silence for so much of the time since the last tick.
  void leave_out(Duration suspension);

  /// Asks the ranks to ring. False if one has written meanwhile. `wake` undoes it either way.
  bool prepare_to_sleep();
  void wake() { announce(ipc::AgentState::awake); }
  /// Asks them to ring only when they begin to wait. False if one waits. `wake` undoes this too.
  bool prepare_to_batch();
  /// It needs no lock.
  void await_doorbell(Duration patience) const { doorbells_.await(patience); }
  [[nodiscard]] Instant next_visit(Instant now, Instant at_the_latest) const;

  [[nodiscard]] ipc::CoreSet waiting_cores() const;

  void stop_listening();
  [[nodiscard]] bool empty() const { return active_.empty(); }
  [[nodiscard]] bool ever_attached() const { return next_id_.value > 0; }

 private:
  struct Applicant {
    Descriptor socket;
    pid_t process;
    Nonce nonce;
  };

  void greet_applicant();
  [[nodiscard]] std::size_t expected_ranks() const;
  /// This engine's part of what the process may have.
  [[nodiscard]] std::uint64_t share_of(std::uint64_t limit) const {
    return limit / engine_.directory().engines().per_machine();
  }
  [[nodiscard]] std::size_t needed_files() const;
  /// They cost one more descriptor for each rank.
  [[nodiscard]] bool affords_pair_rings() const {
    return 2 * needed_files() <= share_of(open_file_limit());
  }
  [[nodiscard]] bool affords_evening() const {
    return settings_.even_out && 3 * needed_files() <= share_of(open_file_limit());
  }
  [[nodiscard]] std::size_t couriers_per_rank() const;
  [[nodiscard]] Outcome<Mapping> map_if_it_fits(const Descriptor& file) const;
  [[nodiscard]] Outcome<std::shared_ptr<Mapping>> map_arena(pid_t process, std::uint64_t inode,
                                                            const Descriptor& file) const;
  void hear_applicant(Applicant applicant);
  tl::expected<std::unique_ptr<Session>, wire::AttachRefusal> open_session(
      Applicant& applicant, const wire::AttachRequest& request, std::vector<Descriptor> files);
  tl::expected<core::Engine::Attached, wire::AttachRefusal> attach(const Newcomer& newcomer);
  void refuse(const Descriptor& socket, wire::AttachRefusal refusal) const;
  void note_use(Session& session) {
    session.was_used = true;
    if (!session.is_alert) alert(session);
  }
  void alert(Session& session);
  void alert_those_with_commands();
  void review_alertness();
  void look_at_dormant_waiters(Instant now);
  std::size_t take_commands(Session& session);
  /// False if the command is malformed.
  bool execute(core::Endpoint& endpoint, ByteView record);
  void announce(ipc::AgentState state);
  void end(Session& session);
  void remove_ended();
  void destroy(std::unique_ptr<Session> session);

  const Settings& settings_;
  const wire::AgentPlan& plan_;
  ipc::PublicSocket listener_;
  const os::Poller& poller_;
  core::Engine& engine_;
  Unmapper unmapper_;  ///< Before the sessions, so that their sockets close before it is awaited.
  ipc::Cores& cores_;
  Lenders& lenders_;
  Evener evener_{cores_};
  StarvationGuard starvation_guard_;
  os::Poller doorbells_;  ///< Watches nothing else.
  Descriptor own_process_;
  Descriptor table_file_;
  Descriptor spare_ = os::make_doorbell();  ///< Makes way for a caller that has to be refused.
  std::map<std::uint64_t, Applicant> applicants_;
  std::uint64_t last_applicant_ = 0;
  absl::flat_hash_map<std::uint32_t, std::unique_ptr<Session>> by_id_;
  core::SessionId next_id_;  ///< None is used twice, as late events may name one.
  std::vector<core::SessionId> active_;
  std::vector<Session*> alert_;  ///< In the order of their turns. Any report may add one.
  std::atomic<bool> has_lost_events_ = false;
  ipc::CoreSet dormant_waiters_;  ///< Their cores, as of the next.
  Instant looked_at_dormant_at_;
  std::deque<std::shared_ptr<Newcomer>> newcomers_;
  std::vector<std::unique_ptr<Session>> lingering_;  ///< Those that have ended with late users.
  std::size_t operations_ = 0;
  bool any_ended_ = false;
};

}  // namespace orrery::agent
