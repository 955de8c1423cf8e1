// What this agent knows of the endpoints of one machine.
#pragma once

#include <optional>

#include "core/membership/slot_table.hpp"
#include "wire/frames.hpp"

namespace orrery::core {

/// An endpoint, as last heard of.
struct Member {
  Incarnation incarnation;
  wire::Life life;
  wire::MemberState state = wire::MemberState::unknown;
  Cause lost = Cause::none;
  bool vouched = false;  ///< By its own agent. Until then, all this is presumed from the table.
  /// It has succeeded a dead incarnation, for which operations may still await the agent's answers.
  bool follows_death = false;
  /// It has left, and its slot is being filled again. That successor is lost with the machine.
  bool successor_due = false;
  bool failed_for_good = false;  ///< After it left. Only a rejoin of its machine fills the slot.
  /// The stream still speaks of a predecessor, which has ended, so its messages are refused.
  bool stream_is_behind = false;
  /// Its loss has been reported ahead of the stream, which has yet to tell of the end of that life.
  /// Until then its messages and accesses are refused, as they are from before the loss.
  bool evicted = false;
  /// An address has named it under a start that has yet to be met, so it shares no earlier one's
  /// loss.
  bool foretold = false;
  /// It is no rank, and a wildcard or a collective has relied on the news for it instead of a link.
  bool watched_by_news = false;
  bool is_done_sending = false;  ///< As wire::MemberState::done_sending says.
  /// It has left, and so have all its successors up to this one.
  std::optional<Incarnation> last_leaver;
  wire::Seniority seniority;

  /// As the table or an address tells of it. Each restart has begun a new life. So has each stop,
  /// which only its agent can tell of.
  static Member presumed(const wire::AgentId& agent, wire::Slot slot, std::uint16_t generation) {
    return {.incarnation = wire::incarnation_of(agent, slot, generation),
            .life = {generation},
            .state = wire::MemberState::present,
            .seniority = wire::Seniority::under(agent, generation)};
  }
  /// The same start and life, with nothing else known of it.
  [[nodiscard]] Member as_present() const {
    return {.incarnation = incarnation,
            .life = life,
            .state = wire::MemberState::present,
            .seniority = seniority};
  }

  [[nodiscard]] bool can_be_lost() const {
    return state == wire::MemberState::present && lost == Cause::none && !foretold;
  }
  [[nodiscard]] bool is_lost_with_machine() const {
    return can_be_lost() || (successor_due && lost == Cause::none);
  }
  friend bool operator==(const Member&, const Member&) = default;
};

/// A folded member is as it would be in slot 0.
struct MemberFolding {
  using Folded = Member;

  static bool is_at_rest(const Member& member) { return !member.vouched || !member.can_be_lost(); }
  static Member fold(wire::Slot slot, const Member& member) { return moved(member, -slot.value); }
  static Member unfold(wire::Slot slot, const Member& member) { return moved(member, slot.value); }

  /// The like member so many `slots` further on.
  static Member moved(Member member, int slots) {
    if (member.state == wire::MemberState::unknown) return member;
    member.incarnation = wire::in_other_slot(member.incarnation, slots);
    if (member.last_leaver) member.last_leaver = wire::in_other_slot(*member.last_leaver, slots);
    return member;
  }
};

using Members = SlotTable<Member, MemberFolding>;

}  // namespace orrery::core
