// Joins what this agent learns of a slot, by any route, with what it has known.
//
// The starts in a slot are in one order, and so are the lives of a start. A fact about an earlier
// one than the Member has never takes it back, and one about a later one ends all before it. Each
// end is a loss, unless that very start has left. `join` decides all this, and does nothing else.
#pragma once

#include <absl/container/inlined_vector.h>

#include <variant>

#include "core/membership/member.hpp"

namespace orrery::core {

namespace fact {

/// An address has named a start under the agent that is known.
struct Named {
  std::uint16_t generation = 0;
};
/// The same under an agent that has yet to be met.
struct Foretold {
  wire::AgentId agent;
  std::uint16_t generation = 0;
};
/// The wait for that agent is over. The endpoint is lost unless `loss` is none.
struct Met {
  Cause loss{};
};
/// Other machines say that the slot of a first rank that has left is filled again.
struct Refilled {};
/// The slot has passed to an unrelated endpoint. A launcher does that only if its tenant
/// `has_left`.
struct Vacated {
  bool has_left = false;
};
/// A pong has listed its stop or death, of which the stream is slow to tell.
struct Evicted {
  Cause cause{};
};
/// The link to its machine has been given up.
struct Silent {
  Cause cause{};
};
/// Its machine has never had a link, and is back with its ranks as the table presumes them.
struct Restored {};

}  // namespace fact

/// The two frames are the word of the slot's own agent. Hearsay of a leave takes the same form.
using Fact =
    std::variant<wire::MemberFrame, wire::DeathNoticeFrame, fact::Named, fact::Foretold, fact::Met,
                 fact::Refilled, fact::Vacated, fact::Evicted, fact::Silent, fact::Restored>;

/// Where the Member is. No fact of it changes this.
struct Whereabouts {
  wire::AgentId agent;
  wire::Slot slot;
  bool is_rank = false;
  bool link_is_opening = false;
  bool link_is_lost = false;
};

/// What follows from a fact for this machine's endpoints and transfers.
struct MemberEvent {
  enum class Kind : std::uint8_t {
    missed,          ///< The endpoint that was foretold is not the one that its agent speaks of.
    lost,            ///< For `Member::lost`.
    settled,         ///< Its agent has told of its state. If it is not away, it is back.
    back,            ///< The loss of a leaver's successor, or of a dormant machine, is over.
    done_sending,    ///< As wire::MemberState::done_sending says.
    died_leaving,    ///< An unfinished leave has ended, and counts as that of `successor`.
    left,            ///< Only if anything here may have had to do with it.
    successor_news,  ///< Whether the leaver has one due.
    makes_way,       ///< The slot is about to pass from a leaver to a successor, without a loss.
    succeeded,       ///< It has.
  };

  Kind kind{};
  Member member;              ///< As it stands at that moment.
  bool follows_loss = false;  ///< If `settled`: the start before has died.
  bool has_failed = false;    ///< If it `makes_way`: its process has.
  Incarnation successor;
};

struct Joined {
  Member member;
  absl::InlinedVector<MemberEvent, 4> events;
};

Joined join(const Member& known, const Fact& fact, const Whereabouts& where);

}  // namespace orrery::core
