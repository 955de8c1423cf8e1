// A line of messages, from the first that a rank at its cap sends back until none is left.
//
//             a search or a resume frame             each envelope has had its answer
//   sending ----------------------------> draining ----------------------------------> looking
//      ^                                                                                  |
//      +------------------------------- a PassFrame --------------------------------------+
//
// Each search picks the oldest message that it accepts and no earlier search has picked. If there
// is none it stands, and picks a later one. The picks leave in the order of the line, and the
// receiver matches them as ever. That gives each receive the message that the whole line would have
// given it, even if others have ended meanwhile: with fewer receives, the rest take only messages
// that were picked before. A pick that none wants comes back, so a pass waits for every answer.
//
// Behind the picks, the oldest messages follow for as long as the receiver keeps them. Only
// the receiving rank can tell whether it wants a pick, so none of those passes one that is
// undecided.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "core/message/backlog.hpp"
#include "core/message/backpressure_gate.hpp"
#include "core/message/standing_searches.hpp"

namespace orrery::core {

class HeldLine {
 public:
  /// How an envelope goes.
  struct Manner {
    wire::Pick pick{};
    bool with_payload = true;
  };
  struct Next {
    PoolIndex operation = no_index;
    Manner manner;
  };
  /// The line's envelopes that have had no answer.
  struct UnderWay {
    std::uint32_t sent = 0;            ///< Those that the receiver's agent has yet to read.
    std::uint32_t undecided = 0;       ///< The picks that may yet come back, read or not.
    Place first_undecided = no_place;  ///< None of those lies before it.
  };
  /// Disposes of an operation if that has ended, and says so.
  using DropIfEnded = absl::FunctionRef<bool(PoolIndex)>;

  /// For a message that is newer than all the others.
  void file(Place place, const HeldMessage& message, Effort& effort);
  /// The NACK `held`. The message is put back next, unless it has ended.
  void refused() { gate_.shut(); }
  void put_back(Place place, const HeldMessage& message) { backlog_.add(place, message); }
  /// Takes a message out. False if it has been picked, or has yet to be filed.
  bool take_unless_picked(Place place);
  void invited();
  /// False if the peer has broken the protocol.
  bool receive(const wire::SearchFrame& frame);
  void note_answer() { has_grace_ = false; }

  [[nodiscard]] bool has_to_look(const UnderWay& under_way) const;
  /// Gives the frame that begins the pass, unless the effort is spent first.
  std::optional<wire::PassFrame> look(DropIfEnded drop_if_ended, Effort& effort);

  /// What may go now. It has no operation if nothing may.
  [[nodiscard]] Next next(const UnderWay& under_way) const;
  /// Takes that out of the line. False if it was a pick that has ended, as its receive would take
  /// the next that it accepts, which need not be the oldest. That calls for a new series.
  [[nodiscard]] bool take_next(bool has_ended);
  /// Gives the pass's frame again, once, when the last of its picks has left.
  std::optional<wire::PassFrame> complete_pass(wire::Slot target);
  void count_envelope(std::uint64_t payload_bytes) { gate_.count_envelope(payload_bytes); }

  [[nodiscard]] bool is_shut() const { return gate_.is_shut(); }
  [[nodiscard]] bool is_over() const {
    return !is_shut() && !invited_ && backlog_.empty() && picks_.empty();
  }
  template <typename Visit>
  void for_each_operation(Visit visit) const {
    backlog_.for_each([&](const HeldMessage& message) { visit(message.operation); });
    for (const auto& [place, pick] : picks_) visit(pick.message.operation);
  }

  bool listed = false;  ///< Among the Sender's lines that have work.

 private:
  struct Pick {
    HeldMessage message;
    bool with_payload = false;
  };

  [[nodiscard]] bool awaits_pass() const { return invited_ || returns_picks_ || !asked_.empty(); }
  [[nodiscard]] bool may_send_pick() const;
  void return_a_pick();
  bool step_through(const wire::SearchFrame& search, DropIfEnded drop_if_ended, Effort& effort);
  bool step_towards_pick(const wire::SearchFrame& search, DropIfEnded drop_if_ended,
                         Effort& effort);
  void forget_searches();
  wire::PassFrame begin_pass();

  BackpressureGate gate_;
  Backlog backlog_;
  absl::btree_map<Place, Pick> picks_;
  StandingSearches standing_;
  std::set<wire::Slot> shunned_;
  std::deque<wire::SearchFrame> asked_;       ///< For the next pass.
  std::deque<wire::SearchFrame> looked_for_;  ///< What is left of those for this one.
  std::uint64_t frames_in_series_ = 0;
  Place passed_ = 0;    ///< By the first of `looked_for_`.
  Place pass_end_ = 0;  ///< The picks below it leave even while the line is draining.
  std::uint64_t series_ = 0;
  std::uint64_t covers_ = 0;
  bool is_looking_ = false;
  bool invited_ = false;
  bool returns_picks_ = false;  ///< To the backlog, as their searches are forgotten.
  bool awaits_series_ = true;   ///< No search counts until the next one begins.
  /// A pass has just begun. The oldest messages go with it, or many searches would starve them.
  bool has_grace_ = false;
};

}  // namespace orrery::core
