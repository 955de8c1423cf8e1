// An engine, given a clock, sockets, threads and ranks. A machine's agent has one or more of these.
#pragma once

#include <iterator>
#include <sstream>

#include "agent/batching.hpp"
#include "agent/control_placement.hpp"
#include "agent/control_threads.hpp"
#include "agent/crew.hpp"
#include "agent/insight/engine_warnings.hpp"
#include "agent/insight/instruments.hpp"
#include "agent/insight/pace_meter.hpp"
#include "agent/insight/rank_status.hpp"
#include "agent/ledger_file.hpp"
#include "agent/network_driver.hpp"
#include "agent/owner.hpp"
#include "agent/polling_threads.hpp"
#include "agent/saturation.hpp"
#include "agent/sessions.hpp"

namespace orrery::agent {

/// What the agent's starter has listed in that variable.
template <typename Number>
std::vector<Number> numbers_in(const char* variable) {
  const char* text = std::getenv(variable);
  std::istringstream words(text != nullptr ? text : "");
  return {std::istream_iterator<Number>(words), std::istream_iterator<Number>()};
}

/// What an engine inherits, as wire::AgentDescriptor describes it.
struct Inheritance {
  static Outcome<std::vector<Inheritance>> collect();

  Settings settings;
  wire::AgentPlan plan;  ///< With the engine's number as the machine's.
  ipc::CoreSet cores;    ///< Empty if it keeps those of the process.
  std::shared_ptr<const wire::JobTable> table;
  Descriptor rank_listener;
  os::AgentSockets sockets;
  Descriptor owner;
  std::optional<LedgerFile> ledger;
  Lenders::Shared lending_board;  ///< Not inherited, but as much a condition of starting.
};

class Agent final : core::Host {
 public:
  Agent(Inheritance inheritance, Crew& crew);

  /// Returns the process's status when the job is over, the owner is gone, or it has to rejoin.
  int run();

 private:
  [[nodiscard]] std::size_t index() {
    return engine_.directory().engines().index_of(plan_.machine);
  }
  void control();
  // These return false if another thread has taken the engine lock. The caller must then return in
  // turn, and touch nothing.
  [[nodiscard]] bool run_on_own_core();
  [[nodiscard]] bool idle();
  [[nodiscard]] bool run_among_ranks();
  [[nodiscard]] bool await_batch(Instant round_start, bool& has_waited);
  [[nodiscard]] bool sleep();
  [[nodiscard]] bool rest(absl::FunctionRef<void()> wait);
  [[nodiscard]] bool make_copies();
  [[nodiscard]] bool make_batch(core::CopyBatch& batch);
  void copy(core::CopyBatch& batch, Session& session);
  [[nodiscard]] bool copy_a_piece();
  [[nodiscard]] bool tend_offloads();
  void review_load();
  void hand_out_offloads();

  std::optional<PollingThreads::RoundEnd> run_on_lent_core(std::span<const epoll_event> events,
                                                           bool is_last);
  bool take_local_work();
  std::span<const epoll_event> poll_sockets();
  [[nodiscard]] bool has_copies() const {
    return (engine_.has_copies() || sessions_.has_newcomers()) && threads_.may_call();
  }
  [[nodiscard]] bool has_stalled_lanes() {
    return bulk_lanes_.workers().is_stalled() && threads_.may_call();
  }
  bool end_round(std::size_t commands);
  void flush(bool bare_acknowledgements);
  void dispatch_lanes();
  void end_rest();
  bool handle(std::span<const epoll_event> events);
  bool resume_reading();
  void advance_clock();
  void wake(core::Awakening& awakening);
  void tick();
  void share_insight(bool has_new_pace);
  bool may_exit();
  [[nodiscard]] bool must_rejoin() const { return owner_ && !finished_ && engine_.must_rejoin(); }
  void watch_ranks_without_owner();
  /// Whether the slot's rank is known never to attach, if it hasn't yet.
  [[nodiscard]] bool is_gone(wire::Slot slot) const;
  void hear_owner(std::uint32_t events);
  /// The engine's clock stands still while the whole job is suspended.
  [[nodiscard]] Instant engine_time() const { return now_ - suspended_; }
  void miss_ended_survivors();
  void finish();

  void complete(core::SessionId session, const wire::CompletionReport& report,
                ByteView payload) override {
    ++operations_;
    saturation_.count(1);
    sessions_.reporter_of(session).complete(report, payload);
  }
  bool takes_payload(core::SessionId session) override {
    return sessions_[session].reporter.takes_payload();
  }
  ByteView pooled(core::SessionId session, wire::Extent memory) override {
    return sessions_[session].memory.pooled(memory);
  }
  void announce(core::SessionId session, const wire::PeerReport& report) override {
    sessions_.reporter_of(session).announce(report);
  }
  void notify(core::SessionId session, ByteView notice, ByteView payload, bool is_urgent) override {
    // A message counts for the post of its receive too.
    operations_ += 2;
    saturation_.count(1);
    sessions_.reporter_of(session).notify(notice, payload, is_urgent);
  }
  const wire::MatcherStatus* status_of(core::SessionId session) override {
    return &sessions_[session].channel.matcher;
  }
  wire::KeptSends* kept_sends_of(core::SessionId session, std::size_t place) override {
    return &sessions_[session].channel.kept_sends[place];
  }
  bool should_push(core::SessionId session, wire::Extent buffer) override {
    return sessions_[session].channel.has_waiter() &&
           !sessions_[session].memory.is_in_arena(buffer);
  }
  bool share_ring_end(core::SessionId session, const wire::PairNotice& notice) override {
    return crew_.share_ring_end(sessions_[session], notice);
  }
  bool has_spare_cores() override { return plan_.cores == wire::CoreLayout::spare; }
  bool share_ring(core::SessionId sender, core::SessionId receiver,
                  const wire::PairNotice& notice) override {
    return sessions_[sender].share_ring_to(sessions_[receiver], notice);
  }
  void add_to(wire::Snapshot& snapshot, core::SessionId session, wire::Slot slot,
              std::size_t share) override {
    add_rank_status(snapshot, slot, sessions_[session].channel, share, engine_time());
  }
  wire::Pace pace() override { return pace_meter_.pace(); }
  core::Budgets& budgets() override { return crew_.budgets(); }
  void add_siblings(Statistics& statistics) override { crew_.add_siblings(index(), statistics); }
  void acquaint(core::SessionId session, const wire::PeerReport& report) override {
    announce(session, report);
  }
  void record(std::size_t number, const wire::LedgerLine& line) override {
    if (ledger_) ledger_->write(number, line);
  }
  void note_loss(const core::Machine& machine, core::Evidence why,
                 const core::Environment& at) override {
    if (!finished_) warnings_.tell_of_loss(plan_.machine, machine, why, at);
  }
  void note_departure(wire::PeerId endpoint) override {
    if (owner_) owner_.tell_of_departure(endpoint);
  }
  bool is_exiting(core::SessionId session) override { return sessions_[session].is_exiting(); }
  bool has_died(core::SessionId session) override { return sessions_[session].has_died(); }
  void release(core::SessionId session) override {
    sessions_[session].endpoint = nullptr;
    instruments_.note_release();
  }
  Instant work_clock() override { return Clock::now(); }
  std::uint64_t random() override { return random_value<std::uint64_t>(); }

  const Settings settings_;
  const wire::AgentPlan plan_;
  Crew& crew_;
  ipc::Cores cores_;
  /// It closes late, since the launcher takes that for the agent's end.
  const Descriptor owner_socket_;
  const std::vector<pid_t> awaited_ = numbers_in<pid_t>(wire::rank_processes_variable);
  std::optional<LedgerFile> ledger_;
  Instant now_ = Clock::now();
  Duration suspended_{};
  const Instant started_at_ = now_;
  os::Poller poller_;
  /// The engine needs it from the start. `network_` then takes it, to close it before the sessions.
  std::unique_ptr<net::Backend> backend_;
  core::Engine engine_;
  Owner owner_;
  EngineWarnings warnings_{engine_.directory().engines(), crew_};
  Instruments instruments_{settings_, poller_, engine_, crew_};
  Lenders lenders_;
  Sessions sessions_;
  net::BulkLanes bulk_lanes_;  ///< After the sessions, so that it stops before their memory goes.
  net::Offloads& offloads_ = bulk_lanes_.offloads();
  NetworkDriver network_;
  PaceMeter pace_meter_{sessions_, engine_};

  std::array<epoll_event, 64> events_{};
  std::span<const epoll_event> ready_;  ///< Those of them that ended the last sleep.
  /// Ends the sleep of a control thread whose lock a polling thread has taken.
  const Descriptor dismissal_ =
      plan_.cores == wire::CoreLayout::full ? os::make_doorbell() : Descriptor{};
  ControlPlacement placement_{cores_};
  Batching batching_{cores_.is_large_machine()};
  Saturation saturation_;
  std::size_t operations_ = 0;  ///< Commands, completions and reads since the thread last slept.
  Instant worked_at_;
  Instant traffic_at_;
  Instant polled_at_;
  Instant flushed_at_;
  Instant acknowledged_at_;
  bool is_saturated_ = false;
  bool is_resting_ = false;  ///< The control thread has put down the lock to wait.
  bool finished_ = false;
  bool over_ = false;
  int status_ = 0;
  // These come last, so that their threads end before anything that they use.
  ControlThreads threads_;
  PollingThreads polling_threads_;
};

}  // namespace orrery::agent
