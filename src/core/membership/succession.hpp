// Settles which agent has each place in the job, this agent's own included.
//
// A card that succeeds the one on record is believed once it has echoed a fresh challenge. One that
// doesn't is a zombie's, which is told of its successor, and passes that on.
#pragma once

#include "core/membership/herald.hpp"
#include "core/membership/links.hpp"

namespace orrery::core {

class Succession {
 public:
  Succession(Environment& environment, Directory& directory, Links& links, Herald& herald)
      : environment_(environment), directory_(directory), links_(links), herald_(herald) {}

  /// True if the beat is between the two incarnations that now make up the link.
  bool settle_identity(Machine& machine, const wire::Beat& beat);
  void challenge_claimant(const wire::Card& claimant, std::uint64_t echo);

  /// Any agent of the job may bring news of this one's successor, even one that this one takes for
  /// a zombie in turn.
  void look_for_successor(ByteView notices);
  /// Those who still deal with this agent may have no other way to learn where its successor is.
  void point_to_successor();
  /// At each tick at which a machine of the job doesn't answer. If that machine and this one have
  /// both rejoined at new addresses, no live agent may know either address.
  void search_for_moved_machines();
  [[nodiscard]] const std::optional<wire::Card>& successor() const { return successor_; }

 private:
  void brief(const Machine& newcomer);
  void turn_away(const wire::Card& zombie, const Machine& place);

  Environment& environment_;
  Directory& directory_;
  Links& links_;
  Herald& herald_;
  std::optional<wire::Card> successor_;
  Instant pointed_at_{-1h};
  Instant advertised_at_{-1h};
};

}  // namespace orrery::core
