// Decides which machines are lost, from this machine's own evidence alone.
//
// A machine holds a lease on every machine that it has business with, and on its neighbours: those
// a power of two away, around the job. When a neighbour falls silent, or a rank fails, the news is
// flooded along the neighbours. It only asks each machine to look for itself, so a cut between two
// machines can't cost anyone else a peer.
//
// That costs each machine some pings for each suspect. So the pings have limits, and a large job
// that reaches one of them turns to `LivenessGossip`, whose cost doesn't depend on the failures.
#pragma once

#include "core/membership/awakening.hpp"
#include "core/membership/departure_news.hpp"
#include "core/membership/incarnation_order.hpp"
#include "core/membership/liveness_gossip.hpp"
#include "core/membership/local_health.hpp"
#include "core/membership/neighbourhood.hpp"
#include "core/membership/news_flood.hpp"
#include "core/membership/reunion_turns.hpp"
#include "core/membership/termination.hpp"

namespace orrery::core {

class Detector {
 public:
  Detector(Environment& environment, Directory& directory, Links& links);

  /// The host has checked that it comes from a holder of the secret.
  void receive(ByteView datagram);
  void tick();
  std::unique_ptr<Awakening> wake(Instant now) { return Awakening::begin(common_, now); }
  /// Sends the notices that have gathered, and the pongs that have been put off.
  void flush();

  void ping(Machine& machine) { heartbeat_writer_.ping(machine); }
  /// A start that has not been met takes its machine's place once it answers.
  void ping_claimant(const wire::AgentId& agent_id) {
    incarnation_order_.ping_claimant(agent_id, 0);
  }
  /// One of this machine's ranks has failed or returned, which every machine must learn.
  /// It is `overdue` if finding that out has taken a lease.
  void announce_roster_change(bool overdue) { news_flood_.announce_roster_change(overdue); }
  /// One of them may be about to.
  void ask_to_be_looked_at(bool overdue) { news_flood_.ask_to_be_looked_at(overdue); }
  /// One of them has left, which matters to the others only if they lose this machine.
  void announce_departure(wire::Slot slot, std::uint16_t generation) {
    const bool is_told = departure_news_.announce(slot, generation);
    if (!is_told && !heartbeat_writer_.tidings.roster_changed) announce_roster_change(false);
  }
  /// These two are as in DepartureNews.
  void expect_clean_up() { departure_news_.expect_clean_up(); }
  [[nodiscard]] bool holds_leaves_up() const { return departure_news_.holds_leaves_up(); }
  void inherit_departure(wire::Slot rank) { departure_news_.inherit(rank); }
  /// The leavers that, by the datagrams since the last call, have turned out to have successors.
  std::vector<wire::PeerId> take_refilled_slots() { return departure_news_.take_refilled_slots(); }
  /// For every pong to say: the endpoints that have failed lately or are overdue, and the oldest
  /// sign of life among the others.
  void tell_of_endpoints(std::vector<FailureList::Entry> failures,
                         std::optional<Instant> oldest_pulse) {
    heartbeat_writer_.tidings.failures = std::move(failures);
    heartbeat_writer_.tidings.oldest_pulse = oldest_pulse;
  }

  [[nodiscard]] Duration job_age() const { return heartbeat_writer_.job_age(); }
  [[nodiscard]] std::optional<wire::AgentId> successor() const {
    return incarnation_order_.successor();
  }
  [[nodiscard]] bool must_rejoin() const { return incarnation_order_.must_rejoin(); }
  [[nodiscard]] bool is_doubted() const { return incarnation_order_.is_doubted(); }

  void finish();
  [[nodiscard]] bool job_finished() const { return termination_.job_finished(); }
  bool exchange_farewells() { return termination_.exchange_farewells(); }
  void note_status(std::uint8_t status) { termination_.note_status(status); }
  [[nodiscard]] wire::JobEnding job_ending() const { return termination_.outcome(); }
  void note_team_news(const wire::TeamNews& news) { termination_.note_team_news(news); }
  [[nodiscard]] wire::TeamNews team_news() const { return termination_.team_news(); }
  void order_stop(std::uint8_t status) { termination_.order_stop(status); }
  [[nodiscard]] wire::StopOrder stop_order() const { return termination_.stop_order(); }
  [[nodiscard]] bool stop_may_reach_more() const { return termination_.stop_may_reach_more(); }

 private:
  void check_own_clock(const Machine& machine, const wire::Heartbeat& heartbeat);
  void hear(Machine& machine, const wire::Heartbeat& heartbeat, ByteView failures);
  void answer(Machine& machine, const wire::Heartbeat& ping);
  void follow_into_epoch(Machine& machine, const wire::Heartbeat& heartbeat);
  [[nodiscard]] Instant roster_wanted_since(const Machine& machine) const;
  void confirm(Machine& machine, Instant pinged_at, const wire::Heartbeat& pong, ByteView failures);
  void reunite(Machine& machine, const wire::Heartbeat& pong, bool is_as_presumed);
  [[nodiscard]] bool may_stop_watching(const Machine& machine, bool is_in_tables) const;
  void note_lull(Link& link);
  void hear(Machine& sender, const wire::Notice& notice, Instant sent_at, bool reminder);
  void hear_look(Machine& subject, const wire::Notice& notice, Instant sent_at, bool reminder);

  [[nodiscard]] bool may_miss_news(std::size_t unheard) const;
  void look_at(Machine& machine, bool overdue, Instant since = Instant::max());
  void look_at_everyone(Instant since = Instant::max());
  void make_up_for_pause();
  void stand_in_for(Machine& machine);
  void look_at_if_unwatched(wire::MachineId id);
  void tick_gossip();
  [[nodiscard]] bool wants_early_renewal(const Machine& machine) const;
  [[nodiscard]] std::uint32_t stamp_of(Instant time) const;
  [[nodiscard]] bool is_only_slow(const Machine& machine) const;
  void give_up_expired();
  void watch(Machine& machine);
  void await_restarts(Machine& machine);
  void raise_suspicion(Machine& machine);

  Environment& environment_;
  Directory& directory_;
  Links& links_;
  Neighbourhood neighbourhood_;
  std::vector<Machine*> neighbours_;
  HeartbeatWriter heartbeat_writer_{environment_, directory_};
  const DetectorPart common_{environment_, directory_, heartbeat_writer_, neighbours_};
  IncarnationOrder incarnation_order_{common_, links_};
  Termination termination_{common_};
  DepartureNews departure_news_{common_};
  LivenessGossip liveness_gossip_{common_};
  NewsFlood news_flood_{common_, departure_news_, liveness_gossip_};
  LocalHealth local_health_{environment_};
  TokenBucket optional_pongs_;
  ReunionTurns reunion_turns_{directory_.self().id};
  /// Each machine's latest, of those that have waited so long that a later one may follow at once.
  std::map<wire::MachineId, wire::Heartbeat> stale_pings_;
  Instant started_at_ = environment_.now;
  std::size_t ticks_ = 0;
  std::size_t lost_ = 0;  ///< How many machines were lost at the last tick.
  bool isolated_ = false;
  Instant last_pause_made_up_for_{-1h};
};

}  // namespace orrery::core
