// Gossip-style failure detection (van Renesse, Minsky and Hayden, 1998), for the times when a large
// job has more suspects than each agent can ping for itself.
//
// Each agent keeps a table that says when each machine of the job last answered anybody's ping.
// While gossip is on, the agent pulls the tables of two machines in each tick, and keeps the
// later of each two entries. A recent entry takes the place of the agent's own ping, and no
// suspicion needs to be flooded. So the traffic is the same however many machines fail, and a false
// suspicion adds nothing to it.
//
// Hearsay only ever keeps a machine alive, and for long only one that this agent has no business
// with. A table comes as the answer to a ping, so it crosses no path that is cut in either
// direction.
//
//   off --> on, replacing floods --> on, beside floods --> off
//                    ^-----------------------+       any agent's `start` prolongs it for all
#pragma once

#include <random>

#include "core/membership/heartbeat_writer.hpp"

namespace orrery::core {

class LivenessGossip : DetectorPart {
 public:
  explicit LivenessGossip(const DetectorPart& common);

  /// Turns gossip on throughout the job, or keeps it on. The job must be large. This agent may have
  /// missed news `since` then.
  void start(Instant since = Instant::max());
  [[nodiscard]] bool is_on() const { return is_on_; }
  /// The floods resume before gossip ends, so that no failure falls between the two.
  [[nodiscard]] bool replaces_floods() const;

  /// For each heartbeat of this job. True if it is a request for the table or a part of one, which
  /// concerns nobody else.
  bool receive(const wire::Heartbeat& heartbeat, ByteView rest);
  /// Enters the machine's answer to this agent's own ping. False if no table can vouch for it.
  bool note_pong(const Machine& machine, const wire::Heartbeat& pong, Instant pinged_at);
  /// Whether tables can vouch for this machine, so that its own pongs are not all needed.
  [[nodiscard]] bool vouches_for_self() const;

  /// Renews the lease as far as the table allows, if hearsay will do for this machine.
  void renew(Machine& machine) const;
  /// Whether a lease by hearsay would still hold.
  [[nodiscard]] bool vouches_for(const Machine& machine) const;
  [[nodiscard]] bool has_recent_entry(wire::MachineId id) const;

  /// Takes a lease on each machine whose entry has grown old, and pulls tables. True at the tick in
  /// which gossip ends.
  bool tick();

 private:
  void turn_on();
  void answer(const wire::Heartbeat& request);
  void merge(const wire::Heartbeat& part, ByteView ages);
  void enter(wire::MachineId id, Duration job_age, Duration rank_silence);
  [[nodiscard]] Instant lease_start(wire::MachineId id) const;
  void lease_the_unheard(bool is_last_tick);
  wire::MachineId choose_partner();
  void pull();

  /// The job's age when each machine last answered. Unlike an agent's own clock, that age is put
  /// right by the first heartbeat after a pause that has stopped the clock. Empty in a small job.
  std::vector<Duration> answered_at_;
  std::vector<wire::MachineId> partners_;  ///< Those with a recent entry, as of the last tick.
  bool is_on_ = false;
  Instant leased_since_;  ///< A machine with no later entry counts as leased since then.
  Instant pulled_at_;
  TokenBucket answers_;
  std::minstd_rand lots_;
};

}  // namespace orrery::core
