// This machine's slots.
#pragma once

#include <memory>

#include "core/endpoint/endpoint.hpp"
#include "core/membership/rank_liveness.hpp"
#include "core/membership/slot_table.hpp"

namespace orrery::core {

/// A slot: the truth that MemberFrames spread.
struct SlotState {
  wire::MemberFrame member;
  std::unique_ptr<Endpoint> endpoint;  ///< Null once it has died or left. `Endpoints` sets it.
  bool restart_expected = false;       ///< The launcher has announced a successor, yet to attach.
  /// The processes that have left and have a successor here, oldest first. Those that followed one
  /// another share a frame, so only a stop or a death adds one.
  std::vector<wire::MemberFrame> earlier_leavers;
  std::optional<wire::DeathNoticeFrame>
      death_notice;                             ///< Of the last rank to die here, under any agent.
  std::vector<wire::LastWordFrame> last_words;  ///< Of the last process to leave.
  /// It follows the last process that lived to the end of its leave. Addresses carry it.
  std::uint16_t generation_after_leave = 0;
  RankLiveness liveness;
  /// For a rank's successor. Every member that knew of these failures may have been replaced.
  wire::ClosedContexts closed;
  wire::BrokenGroups broken_groups;

  /// The incarnation that had the slot under an earlier agent, if any did.
  std::optional<Incarnation> former;
  bool left_under_predecessor = false;
  /// Its process had attached to an earlier agent, and has yet to attach to this one.
  bool awaited = false;
  bool halted = false;  ///< Its launcher has seen the process stop before it attached.
  /// For how long a process that has no session, and so no pulse, has seemed not to run.
  std::optional<Silence> absence;
};

/// An empty seat has no process to watch, so only its history is kept, as it would be in slot 0.
struct SeatFolding {
  struct Folded {
    wire::MemberFrame member;
    bool restart_expected = false;
    std::uint16_t generation_after_leave = 0;
    std::optional<Incarnation> former;
    bool left_under_predecessor = false;
    friend bool operator==(const Folded&, const Folded&) = default;
  };

  static bool is_at_rest(const SlotState& seat) {
    return !seat.endpoint && seat.earlier_leavers.empty() && !seat.death_notice &&
           seat.last_words.empty() && seat.closed.empty() && seat.broken_groups.empty();
  }
  static Folded fold(wire::Slot slot, const SlotState& seat) {
    Folded folded{seat.member, seat.restart_expected, seat.generation_after_leave, seat.former,
                  seat.left_under_predecessor};
    folded.member.slot = {};
    if (seat.former) folded.former = wire::in_other_slot(*seat.former, -slot.value);
    return folded;
  }
  static SlotState unfold(wire::Slot slot, const Folded& folded) {
    SlotState seat{.member = folded.member,
                   .restart_expected = folded.restart_expected,
                   .generation_after_leave = folded.generation_after_leave,
                   .left_under_predecessor = folded.left_under_predecessor};
    seat.member.slot = slot;
    if (folded.former) seat.former = wire::in_other_slot(*folded.former, slot.value);
    return seat;
  }
};

using Seats = SlotTable<SlotState, SeatFolding>;

}  // namespace orrery::core
