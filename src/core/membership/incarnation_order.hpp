// Settles which agent has each place in the job, this agent's own included.
//
// An agent id that succeeds the one on record is believed once it has echoed a fresh ping. One that
// doesn't is a zombie's, which is told of its successor, and passes that on. If it has reason
// to doubt that it is the earlier of the two, it first has that out in a SeatDispute.
//
// Where stopped clocks leave the order of two starts open, this agent stays with the one that it
// has met, and tells the other. Only a further start of that machine then unites the job again.
#pragma once

#include "core/link/links.hpp"
#include "core/membership/heartbeat_writer.hpp"
#include "core/membership/seat_bounds.hpp"
#include "core/membership/seat_dispute.hpp"

namespace orrery::core {

class IncarnationOrder : DetectorPart {
 public:
  IncarnationOrder(const DetectorPart& common, Links& links)
      : DetectorPart(common), links_(links) {}

  /// True if the heartbeat is between the two incarnations that now make up the link.
  bool settle_identity(Machine& machine, const wire::Heartbeat& heartbeat);
  void ping_claimant(const wire::AgentId& claimant, std::uint64_t pong);

  /// Any agent of the job may bring news of this one's successor, even one that this one takes for
  /// a zombie in turn.
  void look_for_successor(const wire::Heartbeat& heartbeat, ByteView notices);
  void tick();
  /// At each tick at which a machine of the job doesn't answer. If that machine and this one have
  /// both rejoined at new addresses, no live agent may know either address.
  void search_for_moved_machines();
  [[nodiscard]] std::optional<wire::AgentId> successor() const {
    return dispute_.open() ? std::nullopt : successor_;
  }
  [[nodiscard]] bool must_rejoin() const { return dispute_.won(); }
  /// Whether some machine stays with a lower start of this one, since it may be the later.
  [[nodiscard]] bool is_doubted() const { return doubted_; }

 private:
  void point_to_successor();
  void brief(const Machine& newcomer);
  void turn_away(const wire::AgentId& zombie, const wire::AgentId& successor, bool successor_lost);

  Links& links_;
  SeatDispute dispute_{*this};
  SeatBounds bounds_{heartbeat_writer_};
  std::optional<wire::AgentId> successor_;
  bool doubted_ = false;
  Instant pointed_at_{-1h};
  Instant advertised_at_{-1h};
};

}  // namespace orrery::core
