// One incarnation of an endpoint. It speaks to its agent in wire commands, as the library would.
#pragma once

#include <set>

#include "core/engine.hpp"
#include "sim/world/library.hpp"
#include "sim/world/memory.hpp"

namespace orrery::sim {

class Agent;
class World;

inline constexpr wire::Extent all_memory{0, UINT64_MAX};

struct Message {
  std::uint64_t length = 8;
  Tag tag;
  Context context;
  Protocol protocol = Protocol::automatic;
  bool synchronous = false;
  std::uint64_t address = 0;  ///< Where its buffer is. If 0, somewhere new.
  bool unmapped = false;
  bool pooled = true;  ///< Whether the send pool has room, if the message is short enough for it.
  bool buffered = false;
};

struct Wanted {
  std::uint64_t length = 8;
  Tag tag;
  Context context;
  std::uint64_t ignore = 0;
  wire::ReceiveMode mode = wire::ReceiveMode::take;
  bool waits = true;
  std::uint64_t address = 0;
  bool unmapped = false;
};

struct OneSided {
  wire::AccessMode mode = wire::AccessMode::read;
  std::uint64_t offset = 0;
  std::uint64_t length = 8;
  std::uint64_t expected = 0;
  bool pooled = true;  ///< For a write, as for a message.
};

/// Each call returns the operation's record, which lasts as long as the world does.
class Process {
 public:
  enum class State : std::uint8_t { running, stopped, leaving, left, dead };

  Process(World& world, Agent& agent, std::size_t number, bool survivor);

  Operation& send(wire::PeerId peer, const Message& message);
  Operation& receive(wire::PeerId source, const Wanted& wanted);
  /// Ends the claim, whatever the outcome.
  Operation& receive_claimed(Operation& claim, std::uint64_t length);
  /// Leaves the claim standing, with its message unless that was taken.
  Operation& try_claimed(Operation& claim, std::uint64_t length, bool unmapped = false);
  void cancel(Operation& operation, bool abandon = false);
  /// With no region, the key is a forged one.
  Operation& access(wire::PeerId peer, Region* region, const OneSided& request);
  Operation& expose(std::uint64_t length, Access access = Access::read_write);
  Operation& withdraw(Region& region);
  void store(Region& region, std::uint64_t offset, ByteView bytes);
  Operation& resolve(const Process& other);
  void enroll(wire::PeerId peer, Context context);
  void acknowledge(const wire::PeerReport& report, bool give_up = false);
  /// The answer goes to `last_statistics`.
  Operation& ask_statistics();
  /// Only tells the agent that a flush waits.
  void begin_flush(bool is_last = false);
  void stop_receiving();
  /// As the library does after a flush that took so long.
  Operation& leave(Duration flush_time = {}, bool flush_failed = false);

  // For the agent.
  /// Others are told of it, and it of them, before it has its attachment.
  void attaching(wire::PeerId id) { attachment_.id = id; }
  void attached(const core::Engine::Attached& attached) { attachment_ = attached; }
  [[nodiscard]] core::Endpoint& endpoint() const { return *attachment_.endpoint; }
  /// The engine has made that report, which it may withhold for a while.
  void note_outcome(const wire::CompletionReport& report);
  void on_completion(wire::CompletionReport report, ByteView payload);
  void on_report(const wire::PeerReport& report);
  [[nodiscard]] bool is_exposed(std::uint64_t address);
  ByteView pooled(wire::Extent extent);
  bool read(std::uint64_t address, ByteSpan into);
  bool write(std::uint64_t address, ByteView bytes);

  [[nodiscard]] Agent& agent() const { return agent_; }
  Library& library() { return library_; }
  [[nodiscard]] const Library& library() const { return library_; }
  [[nodiscard]] std::size_t number() const { return number_; }
  [[nodiscard]] wire::PeerId id() const { return attachment_.id; }
  [[nodiscard]] Incarnation incarnation() const;
  [[nodiscard]] bool is_attaching() const { return attachment_.endpoint == nullptr; }
  [[nodiscard]] bool survivor() const { return survivor_; }
  [[nodiscard]] bool present() const { return state <= State::stopped; }
  [[nodiscard]] bool left_cleanly() const {
    return leave_operation != nullptr && leave_operation->succeeded();
  }
  [[nodiscard]] bool halted() const { return state == State::stopped || state == State::dead; }
  [[nodiscard]] bool is_member(wire::PeerId peer, Context context) const;
  /// When a report that is made by then reaches the process: in the round after any holdup.
  /// `lent` is the memory that the report gives back.
  [[nodiscard]] Instant hears_by(Instant made, wire::Extent lent = {}) const;
  /// When a report that is in its ring by then is read: soon after any stop.
  [[nodiscard]] Instant reads_by(Instant made) const;
  [[nodiscard]] bool was_stopped(Instant from, Instant until) const;
  [[nodiscard]] bool was_held_up(Instant from, Instant until) const;
  void become(State next);

  State state = State::running;
  Instant changed_at;
  Instant attached_at;
  Instant
      halted_at;  ///< When it last stopped running. A stop that ends in death counts from the stop.
  std::vector<std::pair<Instant, Instant>> stops;  ///< The start and end of those that are over.
  bool has_run = false;                            ///< Since its agent last looked for a pulse.
  /// By the end of each stop: how long the copies took that its reports then waited for.
  std::map<Instant, Duration> copying_after;
  /// The start and end of each holdup. One that lasts ends at Instant::max().
  std::vector<std::pair<Instant, Instant>> holdups;
  /// By the place of each of its agent's holdups that has no store into a region: the addresses of
  /// the copies. Such a holdup delays no event, and only the errors of those buffers' operations.
  std::map<std::size_t, std::vector<std::uint64_t>> stuck_buffers;
  /// When the reports were made that it has yet to get, by their requests and their serials.
  std::map<wire::RequestId, Moment> withheld_completions;
  std::map<std::uint32_t, Moment> withheld_news;
  /// While it is given a report that was withheld, or has lain in its ring.
  std::optional<Moment> late_report_made;
  /// Since when it could have had the report that it is given. News that it reads later may be out
  /// of date, as its peer may have returned meanwhile.
  std::optional<Moment> report_published;
  /// When the copy got stuck that has yet to end, and the same while it ends.
  std::optional<Moment> stuck_at;
  std::optional<Moment> late_copy_began;
  std::optional<Moment> late_since;  ///< While a batch of its copies is late, but not stuck.
  /// While a store lands that was held up: what its place held when it began.
  ByteView found_by_late_store;
  bool takes_payloads = true;  ///< Not while its report ring is far behind.
  /// Whether its regions may be the same memory as those of the other such processes.
  bool shares_memory = false;
  bool receiving = true;
  bool released = false;
  bool flushed_before_leaving = false;
  bool failed_after_leaving = false;  ///< So that its launcher restarted it.
  Instant failed_at = Instant::max();
  /// Whether it was still there when its agent ended. It goes on as another, which is a survivor.
  bool outlived_agent = false;
  const Operation* leave_operation = nullptr;
  Memory memory;
  std::map<wire::PeerId, Standing> standings;
  std::map<wire::RequestId, Operation*> pending;
  std::vector<wire::PeerReport> reports;
  std::vector<wire::MachineId> vacancies;  ///< The names that it was told are free.
  Statistics last_statistics;

 private:
  /// When it has read what a stop with that end has put off. It can't in a pause.
  [[nodiscard]] Instant caught_up_after(Instant end) const;
  wire::RequestId take_request();
  Operation& record(Operation operation);
  wire::Extent lend_source(Operation& operation, std::uint64_t length, std::uint64_t address,
                           bool pooled);
  wire::Extent lend_target(std::uint64_t length, std::uint64_t address = 0, bool unmapped = false);
  template <typename Command>
  Operation& post(Operation& operation, Command command, ByteView copy = {});
  Operation& post_claimed(Operation& claim, std::uint64_t length, bool keeps_claim, bool unmapped);
  [[nodiscard]] bool has_withheld_news_of(wire::PeerId peer) const;
  void note_resumption(const wire::PeerReport& report);
  void take_effect(Operation& operation);
  Memory::Place touch(wire::Extent extent, std::string_view action);

  World& world_;
  Agent& agent_;
  std::size_t number_;
  bool survivor_;
  core::Engine::Attached attachment_{};
  Library library_{world_, *this};
  std::vector<wire::RequestId> free_requests_;
  std::uint32_t request_count_ = 0;
  std::map<Context, std::set<wire::PeerId>> members_;
};

}  // namespace orrery::sim
