// Tells a machine that holds messages back what a rank's receives wait for, so that it picks
// theirs.
//
//          the agent sends an envelope back            the machine holds none back any more
//   none ----------------------------------> series ----------------------------------------> none
//                                            |    ^
//                                            +----+  every receive that waits is told again
//
// The sender is not told when a receive ends, so a new series begins once many may have. One also
// begins if a pick was not offered to the receive that it was for. That receive would take a later
// pick, so until the new series none is trusted.
//
// A receive that is cancelled before the machines have looked for it stays posted until they have,
// or a loop of short probes would never find what is held back. It keeps its place, so it needs no
// rule of its own for the order. One that is dropped does so as a probe, since nobody would see
// what it took.
//
// The nearest machine's pick would win every wildcard. So one whose picks keep coming too late gets
// a turn: the other machines hear of the next such wildcard only once that one has answered.
#pragma once

#include "core/match/peer_table.hpp"
#include "core/match/waiting_receives.hpp"
#include "wire/sighting.hpp"

namespace orrery::core {

class Searcher {
 public:
  Searcher(MatcherOutput& output, PeerTable& peers, Contexts& contexts, WaitingReceives& receives)
      : output_(output), peers_(peers), contexts_(contexts), receives_(receives) {}

  void apply(const wire::SearchNotice& notice);
  [[nodiscard]] bool is_searching() const { return !searches_.empty(); }
  [[nodiscard]] bool is_searching(wire::MachineId machine) const {
    return searches_.contains(machine);
  }
  /// Whether a machine that is not overdue has yet to look for the receive.
  bool is_searching_for(const PostedReceive& receive) {
    return search_awaited_by(receive) != nullptr;
  }
  /// For each pick that has been offered to the receives.
  void note_pick(const wire::Arrival& pick, bool is_taken);
  /// For each receive that begins to wait while there is a search.
  void look_for(const PostedReceive& receive);
  /// Whether the receive may take a pick of that source, which has passed other messages.
  bool covers(wire::PeerId source, const PostedReceive& receive);
  /// Whether the machine has yet to show that it holds nothing back for the receive.
  [[nodiscard]] bool may_bring_message(wire::MachineId machine,
                                       const PostedReceive& receive) const {
    const auto found = searches_.find(machine);
    return found != searches_.end() && receive.order >= found->second.exhausted;
  }
  /// For a message that is not offered to any receive, as its source is quarantined.
  void note_bypass(ContextQueues& queues, wire::PeerId source, Tag tag);
  /// The endpoint in that slot of that machine is no longer quarantined. This comes before its
  /// messages are matched.
  void stop_shunning(wire::PeerId source);
  /// What the machine has been told no longer holds.
  void look_again(wire::MachineId machine);
  /// No receive may take a pick of the source's machine until then. Returns that machine.
  wire::MachineId distrust(wire::PeerId source);

  /// Ends a receive that waits, now or once it has been offered all that a stall or the machines
  /// keep from it. Whatever says that there is no message must pass here, unless neither can.
  void cancel(WaitingReceives::Position position, Cause cause = Cause::cancelled);
  /// The same for one that must take no message meanwhile.
  void drop(WaitingReceives::Position position);
  /// Comes before a message is matched that may have been sent after a cancel. A probe or claim is
  /// cancelled within its own call, so it may still have that message.
  void finish_cancels_before(const wire::Arrival& arrival) {
    if (has_cancels()) finish_cancels_accepting(arrival);
  }
  [[nodiscard]] bool has_cancels() const { return !cancels_.empty(); }
  /// The agent's tick has come, which a cancel or a turn has asked for.
  void tick();
  /// No receive will be posted any more.
  void close();
  /// As the Matcher's.
  void do_without_notices();

 private:
  /// The receiver's side of a HeldLine. A receive's serial there is its order.
  struct Search {
    std::uint32_t number = 0;
    std::uint32_t window = wire::search_window;
    reserve::Deque<wire::SearchFrame> preamble;  ///< What is left of the series' start.
    std::uint64_t next_order = 0;                ///< The receives below it have been told.
    std::uint64_t told_in_series = 0;
    std::uint64_t series = 0;
    std::uint64_t first_trusted_series = 0;
    std::uint64_t covers = 0;     ///< The receives below it may take a pick.
    std::uint64_t answered = 0;   ///< The picks for those below it have all come.
    std::uint64_t exhausted = 0;  ///< The same in a series that is still trusted.
    reserve::Set<wire::Slot> shunned;
    bool is_overdue = false;  ///< A cancel has waited for it in vain, and no pass has come since.
    std::uint32_t lost_picks = 0;  ///< Since its last turn, or the last that was taken.
    wire::Sighting last_lost;
    std::uint32_t ticks_for_turn = 1;  ///< It doubles while its turns prove too short.

    void distrust() {
      covers = exhausted = 0;
      first_trusted_series = series + 1;
    }
  };
  struct Entry {
    wire::RequestId request;
    std::uint16_t ticks = 0;  ///< For a cancel, like the next.
    Cause cause{};
    std::uint64_t order = 0;
  };

  struct Turn {
    wire::MachineId machine;
    std::uint64_t order = 0;  ///< No other machine is told of this receive, or of later ones.
    std::uint32_t ticks_left = 0;
  };

  void give_turn_if_owed(const PostedReceive& wildcard);
  void end_turn();
  void ask_for_tick();
  static bool leaves_to_stall(WaitingReceives::Position position, Cause cause);
  void begin(const wire::SearchNotice& notice);
  static void begin_series(Search& search);
  void tell(wire::MachineId machine, Search& search);
  std::optional<wire::SearchFrame> next_frame(wire::MachineId machine, Search& search);
  /// Those of the machines that may have a message for the pattern.
  auto searches_for(const Pattern& pattern);
  Search* search_awaited_by(const PostedReceive& receive);
  template <typename IsDue>
  void finish_cancels(IsDue is_due);
  void finish_cancels_accepting(const wire::Arrival& arrival);
  void finish_cancels_of_takes();

  MatcherOutput& output_;
  PeerTable& peers_;
  Contexts& contexts_;
  WaitingReceives& receives_;
  reserve::Map<wire::MachineId, Search> searches_;
  /// While there is a search: the waiting receives in their order, and some that have ended.
  reserve::Vector<Entry> in_order_;
  reserve::Vector<Entry> cancels_;  ///< Their receives may have ended otherwise.
  std::optional<Turn> turn_;
  bool awaits_tick_ = false;
};

}  // namespace orrery::core
