// The whole protocol of one agent, as a function of the events that it is given.
//
// One thread calls `advance`, then any number of event methods, then `flush`, and so on round.
// What the engine wants done, it asks of its Host and its Network. Only copies to and from a rank's
// memory are left for the host to collect, since one may take long: another thread can run the
// engine meanwhile.
#pragma once

#include "base/lock_holder.hpp"
#include "core/brokers/direct_broker.hpp"
#include "core/brokers/pair_broker.hpp"
#include "core/command_batch.hpp"
#include "core/endpoint/rank_lifecycle.hpp"
#include "core/endpoint/resolver.hpp"
#include "core/endpoint/sweeper.hpp"
#include "core/endpoint/watches.hpp"
#include "core/link/link_watchdog.hpp"
#include "core/message/rendezvous.hpp"
#include "core/message/responder.hpp"

namespace orrery::core {

class Engine final : LinkObserver {
 public:
  struct Attached {
    Endpoint* endpoint;  ///< Valid until the host is told to release the session.
    wire::PeerId id;
    wire::EndpointAddress address;
    bool restarted;
  };
  struct Accepted {
    wire::MachineId machine;
    wire::Hello answer;  ///< For a control connection: its first bytes.
  };

  Engine(Host& host, Network& network, const Settings& settings,
         std::shared_ptr<const wire::JobTable> table, wire::MachineId self, Instant now);

  /// For a host whose threads take turns. Each call that changes the engine then asserts the turn.
  void guard_by(const LockHolder& holder) { lock_holder_ = &holder; }

  /// Comes first, if at all. The engine takes over what its predecessors have written into the
  /// ledger, and keeps that up to date from then on.
  void inherit(std::span<const wire::LedgerLine> ledger);

  /// Runs the timers, before any input is looked at: after a pause that outlasted a lease, what
  /// waits in that machine's sockets is void. True if a tick has passed.
  bool advance(Instant now) {
    require_lock();
    advanced_to_ = now;
    note_delay({});
    if (now < next_tick()) return false;
    tick();
    return true;
  }
  /// After a gap this comes before `advance`. Unless it is null, the host sees it to its end first.
  std::unique_ptr<Awakening> wake(Instant now) { return detector_.wake(now); }
  /// The agent may be killed as soon as its last rank has left, as by a batch system.
  void expect_clean_up() { detector_.expect_clean_up(); }
  /// So much time has passed since `advance`. This moves the clock, and runs no timer.
  void note_delay(Duration delay) {
    require_lock();
    environment_.now =
        std::max(environment_.now, advanced_to_ + delay + environment_.clock.skipped());
  }
  [[nodiscard]] Instant next_tick() const {
    return last_tick_ + tick_interval - environment_.clock.skipped();
  }

  /// Does what the events so far have made possible, but sends nothing. A host that makes the
  /// copies between this and `flush` has their answers leave with the rest of the round.
  void work();
  [[nodiscard]] bool has_copies() const { return endpoints_.copies().has_batch(); }
  /// Null if there are none. The batch and its bytes are the host's until `copied`, and its session
  /// gets no other batch and is not released meanwhile.
  CopyBatch* begin_copies(std::size_t most_remote_reads = CopyBatch::usual_size) {
    require_lock();
    return endpoints_.copies().begin_batch(environment_.now, most_remote_reads);
  }
  /// An event like any other, so `advance` comes first if the copies have taken a while.
  void copied(CopyBatch& batch);

  /// Does all that the events since the last call have made possible. Holding back bare
  /// acknowledgements for a moment lets a rank's reply carry them.
  void flush(bool bare_acknowledgements = true);
  [[nodiscard]] bool owes_acknowledgements() const { return links_.owes_acknowledgements(); }
  /// After a `flush`: whether one of those is for more than buffer-only sends.
  [[nodiscard]] bool owes_awaited_acknowledgement() const {
    return links_.keeps_somebody_waiting();
  }
  /// If so, the host must `flush` again soon, with or without an event.
  [[nodiscard]] bool has_more_to_flush() const {
    return !own_frames_.empty() || sender_.waits_for_next_round() ||
           responder_.waits_for_next_round();
  }
  /// After a `flush`: when the next is due, if no event comes.
  [[nodiscard]] Instant next_flush() const {
    Instant due = direct_broker_.next_check();
    if (egress_.has_slices() || responder_.awaits_copies() || sender_.has_wake_ups())
      due = std::min(due, environment_.now + look_interval);
    return std::min(next_tick(), due - environment_.clock.skipped());
  }

  /// While ranks lend their cores, transfers are shaped for their latency, and so that several
  /// cores move them.
  void set_cores_to_lend(std::size_t count) {
    require_lock();
    environment_.cores_to_lend = count;
  }

  // Ranks.
  tl::expected<Attached, wire::AttachRefusal> attach(SessionId session, wire::Slot slot,
                                                     bool survivor, wire::Owner owner = {},
                                                     bool receiving = true);
  /// False if the record is malformed. The host then ends the session.
  [[nodiscard]] bool command(Endpoint& endpoint, ByteView record);
  /// A host that takes only what this admits in each round serves all its ranks promptly.
  [[nodiscard]] CommandBatch command_batch() const { return {puller_, batch_limit()}; }
  [[nodiscard]] BatchLimit batch_limit() const { return BatchLimit(environment_.host); }
  /// These have no request any more, so the host must tell the library, which limits them.
  [[nodiscard]] std::uint32_t dropped_sends(const Endpoint& endpoint) const {
    return sender_.abandoned_by(endpoint.id.slot);
  }
  /// At each tick, with what the host has seen of the rank's pulse.
  void rank_watched(Endpoint& endpoint, const Silence& silence);

  void rank_died(Endpoint& endpoint) {
    require_lock();
    lifecycle_.die(endpoint);
  }
  void rank_paused(const wire::RankPause& pause) {
    require_lock();
    lifecycle_.note_pause(pause);
  }
  void rank_exited(const wire::RankExit& exit) {
    require_lock();
    detector_.note_status(static_cast<std::uint8_t>(exit.status));
    lifecycle_.miss(exit);
  }

  // The network. Whatever comes from it has been proved to come from a holder of the secret.
  /// A heartbeat that is `unhurried` may be kept until just after the next tick.
  void datagram(ByteView bytes);
  std::optional<Accepted> accept(const wire::Greeting& greeting);
  void answered(wire::MachineId machine, const wire::Hello& hello) {
    require_lock();
    links_.answered(directory_[machine], hello);
  }
  /// Takes whole frames, and returns how many bytes they were. The host offers the rest again with
  /// what follows it, unless it was told to disconnect meanwhile.
  std::size_t receive(wire::MachineId machine, ByteView bytes);
  /// Whether the last `receive` ended with its batch. If so, the host must offer the rest again
  /// soon, even if nothing follows it.
  [[nodiscard]] bool left_frames_unread() const { return left_frames_unread_; }
  void writable(wire::MachineId machine) {
    require_lock();
    links_.list(directory_[machine]);
  }
  /// The control connection, its dial, or a bulk lane.
  void connection_broke(wire::MachineId machine) {
    require_lock();
    links_.broke(directory_[machine]);
  }
  /// The network has no descriptor for a connection.
  void park_idle_links() {
    require_lock();
    links_.park_idle_links();
  }
  /// The checksum has found damage. These only take note, and `connection_broke` must follow.
  void stream_was_damaged(wire::MachineId machine) {
    require_lock();
    links_.note_stream_damage(directory_[machine]);
  }
  void lane_was_damaged(wire::MachineId machine) {
    require_lock();
    links_.note_lane_damage(directory_[machine]);
    puller_.note_damage(machine);
  }
  [[nodiscard]] wire::Greeting bulk_greeting(wire::MachineId machine) {
    return links_.greeting_for(directory_[machine], wire::Purpose::bulk);
  }

  /// The handshake of a direct connection has ended. `dialled` is the machine, if this side
  /// dialled.
  void direct_connected(const wire::Greeting& greeting, std::optional<wire::MachineId> dialled,
                        DirectBroker::HandOver hand_over);

  void slice_sent(wire::MachineId machine, std::uint64_t slice_ack) {
    require_lock();
    responder_.sent(machine, slice_ack);
  }
  void slice_opened(wire::MachineId machine, wire::SliceId slice, Opening opening) {
    require_lock();
    puller_.opened(directory_[machine], slice, opening);
  }
  /// A slice that was stranded or being revoked has left its target's memory alone.
  void slice_released(wire::MachineId /*machine*/, wire::SliceId slice) {
    require_lock();
    if (Endpoint* target = puller_.released(slice)) lifecycle_.note_landing(*target);
  }
  /// A copy within this machine waits for memory. It will still land.
  void slice_is_stuck(wire::SliceId slice) {
    require_lock();
    puller_.note_stuck(slice);
    responder_.note_stuck(slice);
  }
  /// With `try_again`, nothing of the slice has been copied.
  void slice_landed(wire::MachineId machine, wire::SliceId slice, Cause cause,
                    bool source_registered) {
    require_lock();
    puller_.landed(directory_[machine], slice, cause, source_registered);
  }

  /// No process will attach any more. Other machines hear so once every leave has been answered,
  /// because they may exit then.
  void finish() {
    require_lock();
    finish_requested_ = true;
  }
  /// Whether no other machine needs this agent any longer.
  [[nodiscard]] bool may_exit();
  /// At each tick from then on. A host that waits for this to be true as well leaves no machine in
  /// doubt for the sake of a lost datagram.
  bool exchange_farewells() {
    require_lock();
    return detector_.exchange_farewells();
  }
  /// Once it may: how the job has ended, as far as this machine has heard.
  [[nodiscard]] wire::JobEnding job_ending() const { return detector_.job_ending(); }
  /// The engine only carries the order to stop. To obey it is the launcher's business.
  void order_stop(std::uint8_t status) {
    require_lock();
    detector_.order_stop(status);
  }
  [[nodiscard]] wire::StopOrder stop_order() const { return detector_.stop_order(); }
  void note_team_news(const wire::TeamNews& news) {
    require_lock();
    detector_.note_team_news(news);
  }
  [[nodiscard]] wire::TeamNews team_news() const { return detector_.team_news(); }
  /// A host that waits for this to be false as well has the order reach machines in a short cut.
  [[nodiscard]] bool stop_may_reach_more() const { return detector_.stop_may_reach_more(); }

  [[nodiscard]] Duration job_age() const { return detector_.job_age(); }
  /// What a machine that rejoins is given.
  [[nodiscard]] wire::JobTable current_table() const;
  /// The latest agent known to have taken this one's place, if any has.
  [[nodiscard]] std::optional<wire::AgentId> successor() const { return detector_.successor(); }
  /// Whether this agent was seated below an earlier start of its machine. If so, the host must end
  /// it, and start another with a seat at the job's present age.
  [[nodiscard]] bool must_rejoin() const { return detector_.must_rejoin(); }
  /// Some machine can't tell that this start is later than another, and so ignores it.
  [[nodiscard]] bool is_doubted() const { return detector_.is_doubted(); }

  Directory& directory() { return directory_; }
  Endpoints& endpoints() { return endpoints_; }
  Statistics& statistics() { return environment_.statistics; }
  Tracer& tracer() { return environment_.tracer; }
  [[nodiscard]] wire::Snapshot snapshot();
  [[nodiscard]] Duration round_trip_to(const Machine& machine) const {
    return sender_.round_trip_to(machine);
  }
  [[nodiscard]] std::size_t operations_under_way() const { return sender_.size(); }
  /// When a small one-sided operation was last posted or served here.
  [[nodiscard]] Instant accessed_at() const {
    return environment_.accessed_at - environment_.clock.skipped();
  }
  /// Whether no send or transfer is under way.
  [[nodiscard]] bool idle() const { return sender_.empty() && puller_.empty(); }

 private:
  void require_lock() const {
    ORRERY_INVARIANT(lock_holder_ == nullptr || lock_holder_->is_this_thread());
  }
  void tick();
  bool read_own_stream(BatchLimit& batch_limit);
  void read_all_of_own_stream();
  void take_back_memory();
  /// For the fetches that a slow page of their source has had refused.
  void ask_again();

  // commands.cpp
  template <typename Command>
  bool decode(Endpoint& endpoint, ByteView record);
  void repeat_overdue_sends();
  void start_held_operations();
  bool execute(Endpoint& endpoint, const wire::SendCommand& command, ByteView copy = {});
  bool report_last_word(Endpoint& endpoint, const wire::AccessCommand& command);
  /// For a send or access that comes after the endpoint's last.
  bool refuse(Endpoint& endpoint, wire::RequestId request, wire::PeerId peer);
  bool execute(Endpoint& endpoint, const wire::CancelCommand& command);
  bool execute(Endpoint& endpoint, const wire::AccessCommand& command);
  bool execute(Endpoint& endpoint, const wire::ExposeCommand& command);
  bool execute(Endpoint& endpoint, const wire::WithdrawCommand& command);
  bool execute(Endpoint& endpoint, const wire::ResolveCommand& command);
  bool execute(Endpoint& endpoint, const wire::EnrollCommand& command);
  bool execute(Endpoint& endpoint, const wire::CloseContextsCommand& command);
  static bool execute(Endpoint& endpoint, const wire::BreakGroupsCommand& command);
  bool execute(Endpoint& endpoint, const wire::AcknowledgeCommand& command);
  bool execute(Endpoint& endpoint, const wire::StatisticsCommand& command);
  bool execute(Endpoint& endpoint, const wire::StopReceivingCommand& command);
  bool execute(Endpoint& endpoint, const wire::FlushCommand& command);
  bool execute(Endpoint& endpoint, const wire::LeaveCommand& command);
  bool execute(Endpoint& endpoint, const wire::WatchCommand& command);
  bool execute(Endpoint& endpoint, const wire::DrainedCommand& command);
  bool execute(Endpoint& endpoint, const wire::EchoCommand& command);
  void echo(Endpoint& endpoint, std::uint16_t further);
  bool matchers_command(Endpoint& endpoint, wire::CommandKind kind, ByteView record);

  // frames.cpp
  enum class Reading : std::uint8_t { taken, incomplete, malformed };
  bool read_evictions(Machine& machine, ByteView& bytes);
  static bool admits_frame(BatchLimit& batch_limit, ByteView bytes);
  Reading read_frame(Machine& machine, ByteView& bytes);
  Reading read_unfinished_frame(Machine& machine, ByteView& bytes);
  template <typename Frame, typename Handle>
  Reading read(Machine& machine, ByteView& bytes, Urgency urgency, Handle handle);

  void link_opening(Machine& machine) override;
  void link_greeted(Machine& machine, std::uint64_t acknowledged) override {
    quarantines_.fence(machine, acknowledged);
    machine.collections = {};
  }
  void link_connected(Machine& machine) override;
  void member_forsaken(wire::PeerId member, Cause cause) override {
    peer_failures_.forsake(member, cause);
  }
  void predecessors_forsaken(wire::PeerId member) override {
    peer_failures_.forsake_predecessors(member);
  }
  void link_interrupted(Machine& machine) override;
  [[nodiscard]] bool is_awaited(const Machine& machine) override;
  [[nodiscard]] bool is_used_in_silence(const Machine& machine) override;
  [[nodiscard]] bool has_transfers_from(const Machine& machine) const override {
    return puller_.has_transfers_from(machine.id);
  }
  void replies_outlast_a_stop(const Machine& machine) override;
  [[nodiscard]] bool has_frames_to_void(const Machine& machine) const override {
    return sender_.has_frames_to_void(machine);
  }
  [[nodiscard]] bool bytes_outlast_a_stop(const Machine& machine) const override;
  void links_lost(std::span<Machine* const> machines, Cause cause) override;
  void link_restored(Machine& machine) override { peer_failures_.restore(machine); }
  void link_needs_ping(Machine& machine) override { detector_.ping(machine); }
  [[nodiscard]] Starts members_with_unfinished_aborts(const Machine& machine) const override;

  const LockHolder* lock_holder_ = nullptr;
  Environment environment_;
  Instant advanced_to_ = environment_.now;
  Instant last_tick_;
  Duration skipped_at_tick_{};
  Directory directory_;
  Links links_{environment_, directory_, *this};
  LinkWatchdog link_watchdog_{environment_, directory_, links_, *this};
  Detector detector_{environment_, directory_, links_};
  Ledger ledger_{environment_, directory_};
  Endpoints endpoints_{environment_, directory_};
  const EnginePart common_{environment_, directory_, links_, endpoints_};
  PinCache pins_{environment_, directory_.engines().per_machine()};
  Regions regions_{environment_, endpoints_, pins_};
  Sender sender_{common_, pins_};
  EgressScheduler egress_{environment_, directory_, links_, sender_};
  Puller puller_{common_, pins_, regions_};

  Tickets tickets_{common_};
  Backpressure backpressure_{common_};
  Admission admission_{common_, backpressure_};
  PairBroker pair_broker_{common_, admission_, sender_, puller_};
  Collector collector_{common_, admission_};
  Standings standings_{common_, collector_};
  Watches watches_{common_, standings_};
  Receiver receiver_{common_, {tickets_, admission_, backpressure_, collector_, standings_}};
  Rendezvous rendezvous_{common_, tickets_, collector_, puller_, pair_broker_};
  Responder responder_{common_, pins_, regions_, sender_, egress_, puller_};
  AccessResponder accesses_{common_, regions_, puller_, receiver_};
  Quarantines quarantines_{common_, standings_, accesses_};
  DirectBroker direct_broker_{
      common_, {admission_, backpressure_, sender_, receiver_, standings_, quarantines_}};
  PeerFailures peer_failures_{common_, standings_, quarantines_, backpressure_,
                              sender_, puller_,    accesses_,    ledger_};
  Resolver resolver_{common_, detector_, standings_, peer_failures_};
  Sweeper sweeper_{common_, ledger_, standings_, puller_};
  RankLifecycle lifecycle_{common_,
                           detector_,
                           ledger_,
                           {receiver_, sender_, puller_, responder_, accesses_, regions_, pins_,
                            peer_failures_, quarantines_, standings_}};
  ByteQueue own_frames_;  ///< Taken from this machine's own stream, and yet to be read.
  std::optional<BatchLimit> round_limit_;  ///< For reading those, until the next `flush` ends.
  bool left_frames_unread_ = false;
  bool finish_requested_ = false;  ///< And not yet passed on to the Detector.
};

}  // namespace orrery::core
