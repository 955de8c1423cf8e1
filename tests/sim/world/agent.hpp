// One start of an agent: the production engine, with a pretended host around it.
#pragma once

#include "base/byte_queue.hpp"
#include "base/silence.hpp"
#include "net/emulated/registrations.hpp"
#include "sim/world/network.hpp"
#include "sim/world/process.hpp"

namespace orrery::sim {

class Agent final : core::Host, core::Network, Station {
 public:
  enum class State : std::uint8_t { running, paused, crashed, exited };
  /// Whose copy takes long: one of the queue's, that of a lane from another machine, or that of a
  /// lane to one. An unnoticed one is stranded only when it is found stuck, or is closed before
  /// that.
  enum class Slow : std::uint8_t { queue, lane, unnoticed_lane, sending_lane };
  struct Pause {
    Instant start;
    Instant end = Instant::max();
    bool clock_runs = true;
    Duration left_out{};  ///< So much of it, the agent has taken for a suspension of the job.
  };

  static constexpr std::uint64_t copied_bytes_per_microsecond = 8000;

  Agent(World& world, Site site, std::shared_ptr<const wire::JobTable> table, wire::MachineId self);

  void when_awake(Action action) override;

  /// Comes first, and takes what a launcher keeps from one agent to the next.
  void inherit(std::vector<wire::LedgerLine> ledger);
  std::vector<wire::LedgerLine>& ledger() { return ledger_; }

  /// Null if it is refused. The agent must be running.
  Process* attach(wire::Slot slot, bool survivor = false, bool receiving = true);
  /// Runs `take`, which executes a command, when the agent gets to it, unless the process has been
  /// seen to end by then.
  void take_command(Process& process, const Action& take);
  void execute(Process& process, ByteView record);
  void notice_death(Process& process);
  void notice_exit(const wire::RankExit& exit);
  /// After `spared` more such copies to or from the process's memory, the next takes so long.
  void hold_up(Process& process, Duration time, std::size_t spared = 0, Slow slow = Slow::queue);
  /// So does each of the next `count` copies, as in a file on a disk.
  void slow_down(Process& process, Duration time, std::size_t count);
  /// Ends it ahead of its time, or calls it off.
  void end_holdup(Process& process);
  /// No process will attach any more. The agent exits once the rest of its job has finished too.
  void finish();

  /// As for want of descriptors. Lanes that are open stay so.
  void do_without_lanes(bool lacks) { lacks_lanes_ = lacks; }
  [[nodiscard]] std::size_t questions_about_lanes() const { return questions_about_lanes_; }

  /// As if it had no descriptor left.
  void park_idle_links() {
    handle([&] { engine_->park_idle_links(); });
  }
  /// Unless `clock_runs`, the agent can't tell afterwards that it was paused.
  void pause(bool clock_runs);
  /// From now until it wakes, a paused agent's datagrams are dropped.
  void fill_socket();
  /// What it gives a machine that rejoins.
  wire::JobTable current_table();
  /// What its launcher would give a successor.

  [[nodiscard]] Duration job_age_at_launcher() const;
  void wake();
  [[nodiscard]] bool is_waking() const { return awakening_ != nullptr; }
  void crash(bool powered);
  /// Breaks one connection, and returns the site at its other end. That end may not be told.
  std::optional<Site> reset_a_connection();

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] bool alive() const { return state_ <= State::paused; }
  [[nodiscard]] Site site() const { return site_; }
  [[nodiscard]] bool clock_has_stood_still() const {
    return !std::ranges::all_of(pauses_, &Pause::clock_runs);
  }
  /// The time on its machine.
  [[nodiscard]] Instant clock() const;
  [[nodiscard]] Instant started_at() const { return started_at_; }
  [[nodiscard]] std::uint64_t datagrams_woken_for() const { return datagrams_woken_for_; }
  [[nodiscard]] const std::vector<Pause>& pauses() const { return pauses_; }
  /// When it last stopped running. A pause that ends in a crash counts from the pause.
  [[nodiscard]] Instant halted_at() const { return halted_at_; }
  [[nodiscard]] Instant ended_at() const { return ended_at_; }
  [[nodiscard]] const wire::AgentId& agent_id() const { return table_->machines[self_.value]; }
  [[nodiscard]] const wire::JobTable& table() const { return *table_; }
  [[nodiscard]] bool in_job(wire::MachineId id) const { return id.value < table_->machines.size(); }
  [[nodiscard]] bool is_rank(wire::PeerId peer) const;
  [[nodiscard]] const std::vector<Process*>& processes() const { return sessions_; }
  /// The last process to have had the slot, if any.
  [[nodiscard]] Process* occupant(wire::Slot slot) const;
  /// The slots of the processes that would outlive this agent.
  [[nodiscard]] std::set<wire::Slot> present_slots() const;
  [[nodiscard]] bool has_heard_leave_of(const Process& leaver) const;
  /// Whether its card may store a slice at any moment.
  [[nodiscard]] bool has_exposed_slices() const;
  [[nodiscard]] std::uint64_t slices_asked_for() const { return slices_asked_for_; }
  [[nodiscard]] std::uint64_t lent_bytes() const { return lent_bytes_; }
  /// Only while the agent is alive.
  /// Whether those of buffer-only sends wait for a reply or a tick, as on a lent core.
  bool holds_acknowledgements = false;

  core::Engine& engine() { return *engine_; }
  /// For weighing it, once the world has stopped for good.
  void discard_engine() { engine_.reset(); }

 private:
  struct SendingLane {
    SocketHandle socket;  ///< Null for the lane within this machine.
    std::deque<core::SliceJob> jobs;
    std::uint64_t done = 0;
    Duration stuck_for{};
    Instant due;  ///< When its pieces would have been done at full rate, since it was last idle.
  };
  /// All that the host has with one machine.
  struct Wires {
    SocketHandle control;
    ByteQueue partial;
    std::vector<std::shared_ptr<SendingLane>> sending;
    std::map<wire::SliceId, core::SliceJob> expected;
    std::map<wire::SliceId, core::SliceJob> exposed;  ///< Those that a card can store.
  };
  struct Connection {
    SocketHandle socket;
    wire::MachineId machine;
    std::shared_ptr<SendingLane> lane;
    std::optional<core::SliceJob> landing;
    Cause outcome = Cause::none;
    std::vector<std::byte> held;  ///< Of a guarded slice.
    Action stuck;                 ///< Begins the holdup of a lane that is stuck.
  };

  /// A copy that takes long.
  struct Holdup {
    Duration time;
    std::size_t spared = 0;
    Slow slow{};
    std::size_t repeats = 0;
    std::size_t number = 0;  ///< Among its process's, from 1, once it has begun.
    Action rest;  ///< What is left to do when its page has come. Null until it has begun.
  };

  void complete(core::SessionId session, const wire::CompletionReport& report,
                ByteView payload) override;
  void announce(core::SessionId session, const wire::PeerReport& report) override;
  void notify(core::SessionId session, ByteView notice, ByteView payload, bool is_urgent) override;
  const wire::MatcherStatus* status_of(core::SessionId session) override;
  wire::KeptSends* kept_sends_of(core::SessionId session, std::size_t place) override;
  bool should_push(core::SessionId session, wire::Extent buffer) override;
  bool share_ring_end(core::SessionId session, const wire::PairNotice& notice) override;
  bool share_ring(core::SessionId sender, core::SessionId receiver,
                  const wire::PairNotice& notice) override;
  void acquaint(core::SessionId session, const wire::PeerReport& report) override;
  bool takes_payload(core::SessionId session) override;
  ByteView pooled(core::SessionId session, wire::Extent memory) override;
  bool is_exiting(core::SessionId session) override;
  bool has_died(core::SessionId session) override { return is_exiting(session); }
  void release(core::SessionId session) override;
  void record(std::size_t number, const wire::LedgerLine& line) override;
  void send_datagram(const wire::NetworkAddress& address, ByteView datagram) override;
  void multicast(ByteView datagram) override;
  Instant work_clock() override;
  std::uint64_t random() override;
  void on_datagram(ByteView bytes) override;

  Process& process_of(core::SessionId session);
  void advance();
  void watch_ranks(Instant now);
  bool take_prompt_commands();
  void keep_asking();
  void resume(Duration suspension);
  void keep_ticking();
  void flush(bool bare_acknowledgements);
  /// An event of the protocols, as opposed to a timer or a heartbeat.
  void handle(const Action& event);
  void handle_soon(Action event);
  void end(State state, bool powered);

  // agent_copies.cpp
  void make_copies();
  [[nodiscard]] bool is_word_busy(const Process& process, const core::Copy& copy) const;
  void continue_batch(Process& process, std::size_t first);
  bool is_slow(const Process& process, Slow kind = Slow::queue);
  void begin_holdup(Process& process, Action rest);
  void end_holdup(Process& process, std::size_t number);
  void note_withheld_reports();

  // agent_wires.cpp
  bool still_reads(std::uint64_t slice_ack) override {
    return stranded_sources_.contains(slice_ack);
  }
  bool still_stores(wire::SliceId slice) override { return stranded_targets_.contains(slice); }
  void dial(wire::MachineId machine, const wire::NetworkAddress& address,
            const wire::Greeting& greeting, bool insists) override;
  void dial_directly(wire::MachineId machine, const wire::Greeting& greeting) override;
  void hand_over(const SocketHandle& socket, const wire::Greeting& greeting,
                 std::optional<wire::MachineId> dialled);
  std::size_t transmit(wire::MachineId machine, ByteView bytes) override;
  void disconnect(wire::MachineId machine) override;
  bool large_packets_are_stuck(wire::MachineId machine) override;
  bool link_is_behind(wire::MachineId machine, std::uint64_t bytes) override;
  bool dial_is_unheard(wire::MachineId machine) override;
  void knock(wire::MachineId machine, const core::Knock& knock) override;
  std::optional<Instant> take_answered_knock(wire::MachineId machine) override;
  bool on_knock(const wire::Greeting& greeting) override;
  core::Carried carried_in_stream(wire::MachineId machine) override;
  std::uint64_t received_on_lanes(wire::MachineId machine) override;
  Duration time_stuck_lanes(wire::MachineId machine, Duration elapsed) override;
  [[nodiscard]] core::NetworkProperties properties() const override;
  bool lacks_lanes(wire::MachineId machine) override;
  void open_lanes(wire::MachineId machine) override;
  void queue_slice(wire::MachineId machine, const core::SliceJob& job);
  bool discard_slice(wire::MachineId machine, wire::SliceId slice) override;
  bool recall_slice(wire::SliceId slice) override;
  std::uint64_t take_stored_bytes(wire::SliceId slice) override;
  void on_segment(const SocketHandle& socket, const Segment& segment) override;
  void on_room(const SocketHandle& socket) override;

  Connection& adopt(const SocketHandle& socket, wire::MachineId machine);
  void on_caller(const SocketHandle& socket, const wire::Greeting& greeting);
  void on_frames(wire::MachineId machine, ByteView bytes);
  std::size_t read_frames(wire::MachineId machine, ByteView bytes);
  void on_piece(Connection& connection, const Segment& piece);
  void get_stuck(Connection& lane, std::uint64_t offset, const std::vector<std::byte>& bytes);
  void get_stuck_in_source(wire::MachineId machine, const core::SliceJob& job);
  void find_stuck(wire::MachineId machine);
  void add_lane(wire::MachineId machine);
  void pump_soon(wire::MachineId machine, const std::shared_ptr<SendingLane>& lane);
  void pump(wire::MachineId machine, const std::shared_ptr<SendingLane>& lane);

  // agent_card.cpp
  std::optional<core::MemoryKey> register_memory(core::SessionId session, wire::Extent memory,
                                                 core::MemoryUse use, Access rights) override;
  core::KeyState state_of(core::MemoryKey key, Access needed) override;
  void deregister_memory(core::MemoryKey key) override;
  std::optional<core::Opening> expect_slice(wire::MachineId machine,
                                            const core::SliceJob& job) override;
  void send_slice(wire::MachineId machine, const core::SliceJob& job) override;
  void forget_slice(wire::MachineId machine, wire::SliceId slice) override;
  bool is_being_revoked(wire::SliceId slice) override { return revoking_.contains(slice); }
  bool takes_while_paused(const Socket& socket, const Segment& segment) override;
  Instant use_keys(core::SliceJob& job, Access needed);
  void revoke(wire::MachineId machine, const core::SliceJob& job, bool stores);
  void stop_card(wire::MachineId machine, const Wires& wires);

  World& world_;
  Site site_;
  std::shared_ptr<const wire::JobTable> table_;
  wire::MachineId self_;
  net::Registrations registrations_;
  std::set<core::MemoryKey> failing_keys_;
  std::set<wire::SliceId> revoking_;
  Instant started_at_;
  Instant halted_at_;
  Instant ended_at_ = Instant::max();
  std::vector<Pause> pauses_;
  std::vector<std::vector<std::byte>> waiting_datagrams_;  ///< Copies of those among the events.
  std::unique_ptr<core::Awakening> awakening_;  ///< The agent counts as paused while it has one.
  Duration suspended_{};
  Duration clock_offset_;
  Instant work_clock_;
  Instant job_began_at_;  ///< As its launcher has it, on the machine's clock.
  State state_ = State::running;
  bool flush_scheduled_ = false;
  Instant alarm_ = Instant::max();
  bool finished_ = false;
  std::unique_ptr<core::Engine> engine_;
  std::vector<wire::LedgerLine> ledger_;

  std::vector<Process*> sessions_;
  Instant watched_at_;
  std::vector<Silence> silences_;  ///< By session.
  std::set<const Process*> mourned_;
  std::map<const Process*, Holdup> holdups_;
  std::map<const Process*, core::CopyBatch*> batches_;  ///< Those in flight.
  std::set<std::uint64_t> stranded_sources_;
  std::set<wire::SliceId> stranded_targets_;
  std::vector<Action> waiting_commands_;
  std::vector<Action> waiting_events_;
  std::vector<std::vector<std::byte>> siding_;  ///< Unhurried heartbeats, which wait for the tick.
  std::uint64_t datagrams_woken_for_ = 0;

  std::map<wire::MachineId, Wires> wires_;
  std::map<wire::MachineId, Instant> answered_knocks_;
  std::vector<std::unique_ptr<Connection>> connections_;
  Connection own_lane_;
  std::set<Incarnation> leaves_heard_;                   ///< From other machines.
  std::map<wire::SliceId, std::uint64_t> stored_bytes_;  ///< Of guarded slices.
  std::set<wire::SliceId> recalled_slices_;              ///< Before their first piece.
  std::uint64_t slices_asked_for_ = 0;
  std::uint64_t lent_bytes_ = 0;
  bool lacks_lanes_ = false;
  std::size_t questions_about_lanes_ = 0;
};

}  // namespace orrery::sim
