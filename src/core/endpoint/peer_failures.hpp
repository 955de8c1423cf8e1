// Takes in the news of other endpoints: their deaths, stops, leaves, returns and successors. Each
// route gives a Fact, and `join` says what follows. This class keeps the result in the Directory,
// aborts the transfers that it ends, and has Quarantines tell each endpoint here.
#pragma once

#include "core/endpoint/last_words.hpp"
#include "core/endpoint/quarantines.hpp"
#include "core/membership/ledger.hpp"
#include "core/membership/member_facts.hpp"
#include "core/message/backpressure.hpp"
#include "core/message/sender.hpp"
#include "core/transfer/access_responder.hpp"

namespace orrery::core {

class PeerFailures : EnginePart {
 public:
  PeerFailures(const EnginePart& common, Standings& standings, Quarantines& quarantines,
               Backpressure& backpressure, Sender& sender, Puller& puller,
               AccessResponder& accesses, Ledger& ledger)
      : EnginePart(common),
        standings_(standings),
        quarantines_(quarantines),
        backpressure_(backpressure),
        sender_(sender),
        puller_(puller),
        accesses_(accesses),
        ledger_(ledger) {}

  /// False if the peer has broken the protocol.
  bool receive(Machine& machine, const wire::MemberFrame& frame);
  bool receive(Machine& machine, const wire::DeathNoticeFrame& frame);
  bool receive(Machine& machine, const wire::LastWordFrame& frame);
  /// Whom the peer has blamed in that context, if its leave has brought that word.
  std::optional<std::uint64_t> last_word_of(wire::PeerId peer, Context context);
  /// Believes the news of leavers that no link will tell of (peer_failures_departures.cpp).
  void tick();
  /// The ranks of a machine that has never had a link are back, as the table presumes them.
  void restore(Machine& machine);
  /// Other machines say that the slot of a first rank that has left is filled again.
  void believe_refill(wire::PeerId leaver);
  /// An address has named an endpoint before any roster has.
  /// False if the slot's last tenant has yet to be heard out, or there is no name left.
  bool presume(Machine& machine, wire::Slot slot, std::uint16_t generation);
  /// If that start is of a later tenure than the slot's, the last tenant makes way for it. False if
  /// there is no name left (peer_failures_tenures.cpp).
  bool begin_tenure(Machine& machine, wire::Slot slot, std::uint16_t generation);

  // For an address of a start that has not been met (peer_failures_tenures.cpp).

  /// What the core knows its endpoint as for now. Nothing if there is no name left.
  std::optional<wire::PeerId> make_way_for(Machine& machine, const wire::EndpointAddress& address);
  void foretell(wire::PeerId peer, const wire::EndpointAddress& address) {
    learn(peer, fact::Foretold{address.agent, address.generation});
  }
  /// Only the endpoints that have its address lose it, as no other knows of it.
  void miss_foretold(wire::PeerId peer);
  /// The peer is lost unless `loss` is none.
  void end_foretelling(wire::PeerId peer, Cause loss) { learn(peer, fact::Met{loss}); }
  /// The endpoint loses any earlier incarnation of the peer, and none returns to it.
  void accept_none_before(Endpoint& endpoint, wire::PeerId peer,
                          const wire::EndpointAddress& address);
  /// The same for the address of a restart under the agent that is known.
  void lose_predecessor(Endpoint& endpoint, wire::PeerId peer,
                        const wire::EndpointAddress& address);

  /// From now on, no access of an incarnation before `named` reaches the endpoint's memory.
  void refuse_predecessors(Endpoint& endpoint, wire::PeerId peer, Incarnation named);
  /// The same for all endpoints under earlier seats of a machine of another job.
  void refuse_earlier_seats(Endpoint& endpoint, const wire::AgentId& named);
  /// Ends the peer's accesses to the endpoint that are under way.
  void end_accesses_of(Endpoint& endpoint, wire::PeerId peer) {
    accesses_.end_accesses(peer, endpoint, Cause::bad_key);
  }

  /// Each matcher walks its queues once for all of them.
  void lose(std::span<Machine* const> machines, Cause cause);
  /// The peer has stopped or died, and its agent is out of touch, so nothing waits for an answer.
  void forsake(wire::PeerId peer, Cause cause);
  /// Ends the operations that still await answers about the peer's dead incarnations. The
  /// connection must be down. Nothing needs fencing, since a successor refuses their frames.
  void forsake_predecessors(wire::PeerId peer);

 private:
  Joined join_with(wire::PeerId peer, const Fact& fact);
  /// The peers must be alike. False if nothing has followed from the fact.
  bool learn(wire::PeerRange peers, const Fact& fact);
  void store(wire::PeerRange peers, const Member& first);
  void act_on(wire::PeerRange peers, const MemberEvent& event);
  void lose(wire::PeerRange peers, Cause cause);
  void settle(wire::PeerRange range, const MemberEvent& event);
  template <typename Wanted, typename Visit>
  void for_each_run(const Machine& machine, Wanted wanted, Visit visit);
  /// A launcher gives a slot away only if its tenant `has_left`.
  void end_tenure(Machine& machine, wire::Slot slot, bool has_left);
  void move_in(Machine& machine, wire::PeerId foretold);
  void note_departure(wire::PeerId leaver, bool refilled);
  void catch_up_with(Machine& machine, const SlotRuns<std::uint16_t>& tenures);
  void believe_departures(Machine& machine);
  void believe_leave(Machine& machine, wire::Slot slot, std::uint16_t generation);

  Standings& standings_;
  Quarantines& quarantines_;
  Backpressure& backpressure_;
  Sender& sender_;
  Puller& puller_;
  AccessResponder& accesses_;
  Ledger& ledger_;
  LastWords last_words_;
  std::size_t ticks_ = 0;
};

}  // namespace orrery::core
