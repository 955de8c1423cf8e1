// Opens, mends and ends the links to other machines.
//
// A link outlives its connections: a new one resumes each stream at the byte where the old
// one stopped, so a reset costs only time. What ends an epoch is a lasting silence. Everything in
// flight then fails at both ends, and no frame of that epoch is ever read again.
#pragma once

#include <deque>
#include <optional>
#include <set>

#include "core/environment.hpp"
#include "core/membership/directory.hpp"
#include "core/membership/notice.hpp"

namespace orrery::core {

/// Starts of another machine's members.
using Starts = std::set<std::pair<wire::Slot, Incarnation>>;

class LinkObserver {
 public:
  virtual ~LinkObserver() = default;

  /// A stream has begun, and needs this machine's roster.
  virtual void link_opening(Machine& machine) = 0;
  /// An epoch's first hello: the machine never saw its stream acknowledged past this position.
  virtual void link_greeted(Machine& machine, std::uint64_t acknowledged) = 0;
  /// A connection is up, which may have replaced another. It has no lanes yet.
  virtual void link_connected(Machine& machine) = 0;
  /// The member is given up, with the connection down. The epoch goes on.
  virtual void member_forsaken(wire::PeerId member, Cause cause) = 0;
  /// The connection is down, and no more answers about the dead incarnations are waited for.
  virtual void predecessors_forsaken(wire::PeerId member) = 0;
  /// The host has dropped the machine's slice jobs. The epoch goes on.
  virtual void link_interrupted(Machine& machine) = 0;
  virtual void links_lost(std::span<Machine* const> machines, Cause cause) = 0;
  /// The ranks that were lost with the machine are back, though no roster says so.
  virtual void link_restored(Machine& machine) = 0;
  /// The machine should be pinged: to ask it to dial, or to see whether the path is open.
  virtual void link_needs_ping(Machine& machine) = 0;
  /// False only if no operation waits for the machine.
  [[nodiscard]] virtual bool is_awaited(const Machine& machine) = 0;
  /// These wait for a connection before they write a frame.
  [[nodiscard]] virtual bool has_transfers_from(const Machine& machine) const = 0;
  /// Whether lanes carry a transfer from the machine, or a rank polls for its messages.
  [[nodiscard]] virtual bool is_used_in_silence(const Machine& machine) = 0;
  /// The members with which an operation has failed, but still waits for a slice or an answer.
  [[nodiscard]] virtual Starts members_with_unfinished_aborts(const Machine& machine) const = 0;
  /// Transfers that have failed for a stop at either end no longer wait for what they have fetched
  /// through the control stream.
  virtual void replies_outlast_a_stop(const Machine& machine) = 0;
  /// Whether such a transfer has a frame that the next connection would void.
  [[nodiscard]] virtual bool has_frames_to_void(const Machine& machine) const = 0;
  /// Whether such a transfer still has a slice on a lane, or a frame in the control stream.
  [[nodiscard]] virtual bool bytes_outlast_a_stop(const Machine& machine) const = 0;
};

class Links {
 public:
  Links(Environment& environment, Directory& directory, LinkObserver& observer);

  /// Makes sure that the link is opened, unless it is lost. The time for that may run `since`
  /// earlier.
  void want(Machine& machine, Instant since = Instant::max()) {
    machine.link.was_wanted = true;
    if (machine.link.state == LinkState::dormant) open(machine, since);
  }
  [[nodiscard]] bool are_many() const { return wanted_ > few_machines / 2; }
  /// If so, a peer may have hundreds of links. A slow one would get every retry hundreds of times
  /// over, and fall further behind. So retries are rare, and need a sign of a real loss.
  [[nodiscard]] bool spares_peers() const { return are_many() || directory_.is_large_job(); }
  /// Also for a lost machine, which must just have answered a ping.
  void open(Machine& machine, Instant since = Instant::max());
  /// For a lost machine that has just answered, whose link has never been wanted, and whose ranks
  /// are as the table presumes. Its return then costs no connection, and leaves no lease behind.
  void restore_dormant(Machine& machine);
  /// Replaces a connection that has broken or seems stuck.
  void reconnect(Machine& machine);
  /// The same, unless damage has broken so many in a row that the next has to wait for a tick.
  void broke(Machine& machine);
  void note_stream_damage(Machine& machine) const;
  void note_lane_damage(Machine& machine) const;
  /// As `reconnect`, for lanes that have been stuck, which counts against the time for a new
  /// connection.
  void replace_stuck_lanes(Machine& machine);
  /// The same if the errors of a stop among `failures` still wait for a slow link. An eviction
  /// would not do, as the rank may have resumed, or be of this machine.
  void hasten_errors_of_stop(Machine& machine, std::span<const FailureList::Entry> failures);
  /// Ends the epoch, and goes on to `next_epoch`.
  void give_up(Machine& machine, Evidence evidence, std::uint32_t next_epoch);
  void give_up(Machine& machine, Evidence evidence = Evidence::broken_stream) {
    give_up(machine, evidence, machine.link.epoch + 1);
  }
  /// The same for many whose leases have ended, which costs the endpoints here little more than one
  /// does.
  void give_up(std::span<Machine* const> machines);
  /// Gives up one member alone. The next connection says so, before any frame can pass.
  void evict(Machine& machine, wire::Slot slot, Cause cause);
  /// The same for a dead incarnation whose successor is known already, and is not affected.
  void evict_predecessors(Machine& machine, wire::Slot slot);
  /// The members whose errors an eviction would deliver sooner.
  [[nodiscard]] Starts members_with_unfinished_aborts(const Machine& machine) const {
    return observer_.members_with_unfinished_aborts(machine);
  }
  /// A successor has taken the machine's place.
  void replace(Machine& machine, const wire::AgentId& successor);

  /// The link must be wanted. The stream is sent at the next `flush`.
  Stream& stream_to(Machine& machine) {
    list(machine);
    return machine.link.stream;
  }
  /// Null unless the greeting is for this agent, and from the present one of another machine.
  Machine* caller_of(const wire::Greeting& greeting);
  /// A reply to a machine that has been lost meanwhile is dropped.
  template <typename Frame>
  void reply(Machine& machine, const Frame& frame) {
    if (machine.link.wanted()) stream_to(machine).append(frame);
  }
  /// For every linked machine. Where there are many, an idle link waits up to 3.2 s for a turn, or
  /// for other traffic. When a whole job speaks at once, it would otherwise drown its own
  /// heartbeats.
  template <typename Frame, typename IsMeant>
  Notice tell_all_at_leisure(const Frame& frame, IsMeant is_meant) {
    Notice notice;
    for (Machine* machine : directory_.met()) {
      if (!machine->link.wanted() || !is_meant(*machine)) continue;
      list_or_defer(*machine);
      machine->link.stream.append(frame);
      notice.await(*machine);
    }
    return notice;
  }
  void owe_acknowledgement(Machine& machine, Urgency urgency) {
    machine.link.acknowledgement = std::max(machine.link.acknowledgement, urgency);
    if (urgency >= Urgency::soon) list(machine);
  }
  void list(Machine& machine) {
    if (!std::exchange(machine.link.listed, true)) listed_.push_back(&machine);
  }

  /// Before a round's last `flush`. It may end connections, and the observer hears of that.
  void replace_backed_off_connections();
  /// Sends what has been written. An acknowledgement goes alone only if `bare_acknowledgements`.
  void flush(bool bare_acknowledgements);
  [[nodiscard]] bool owes_acknowledgements() const { return !listed_.empty(); }
  /// Whether anything is left for `flush` but acknowledgements of buffer-only sends.
  [[nodiscard]] bool keeps_somebody_waiting() const {
    return std::ranges::any_of(listed_, [](const Machine* machine) {
      return machine->link.acknowledgement != Urgency::soon;
    });
  }
  /// Appends the acknowledgement that is owed, if any.
  static void write_acknowledgement(Link& link, std::uint16_t parks = 0);

  [[nodiscard]] wire::Greeting greeting_for(const Machine& machine, wire::Purpose purpose) const;
  /// The machine that a connection is from, or null if it is to be closed. A control connection
  /// replaces any other, and is answered with the hello of `greeting_for`.
  Machine* accept(const wire::Greeting& greeting);
  void answered(Machine& machine, const wire::Hello& hello);

  /// Lets some of the deferred links send. It is called once in each tick.
  void give_turns();
  /// Dials a machine that has no connection, or asks it to dial.
  void number_connection(Machine& machine, std::uint32_t number);
  void connect(Machine& machine);
  /// Ends the connection or the dial. The epoch goes on.
  void disconnect(Machine& machine);
  [[nodiscard]] bool dials(const Machine& machine) const;

  // links_parking.cpp

  /// Closes some of the connections that have nothing to carry.
  void park_idle_links();
  /// The machine has parked that connection.
  void follow_parking(Machine& machine, std::uint16_t connection_mark);
  /// Does nothing unless the link is parked.
  void unpark(Machine& machine);

 private:
  [[nodiscard]] bool may_be_parked(const Machine& machine) const;
  void park(Machine& machine);
  void end_epoch(Machine& machine, std::uint32_t next_epoch);
  void list_or_defer(Machine& machine);
  bool wakes_in_back_off(const Machine& machine);
  bool exchange_evictions(Machine& machine);
  bool resume(Machine& machine, const wire::Hello& hello);

  Environment& environment_;
  Directory& directory_;
  LinkObserver& observer_;
  std::vector<Machine*> listed_;
  std::deque<Machine*> deferred_;  ///< One whose link has sent something since is passed over.
  std::size_t ticks_to_wait_ = 0;
  std::size_t wanted_ = 0;  ///< How many links to other machines are opening or open.
};

}  // namespace orrery::core
