// How a collective learns that it can't finish, whom it blames, and how it tells the others.
//
// No member may be left waiting, though a loss need not be known to all, and the others may be in
// a later collective than the one that failed here. So a member that fails bids farewell to its
// neighbours, by closing the collectives' context at their agents. In a large group, they pass it
// on even if they are in no collective. A farewell can't reach a member that is lost, or has yet to
// start. So the member closes its own context for good, and whoever has waited a while for it asks
// its agent, again and again. That member may have missed the farewells too, so a long wait also
// asks the others in turn.
//
//     watching ─┬─> awaiting_farewell ───┬─> weighing ─> failed
//               ├─> asking_about_leaver ─┤                 ^
//               └────────────────────────┴─────────────────┘
#pragma once

#include <fmt/format.h>

#include "core/collective/in_flight.hpp"
#include "rank/collective/group_state.hpp"

namespace orrery::rank {

/// Only the first collective in a group's queue uses one. No method waits or throws.
class FailureHandler {
 public:
  explicit FailureHandler(GroupState& group) : group_(group) {}

  /// Whether nothing has gone wrong. The next five are called only then, and may change it.
  [[nodiscard]] bool is_watching() const { return state_ == State::watching; }
  void notice_breakage();
  /// For a collective that may post no receive, which would have heard it.
  void notice_farewell();
  /// For a collective that waits for a message from or to `partner`.
  void ask_now_and_then(Rank partner, bool is_sending);
  void handle(const collective::Failure& failure);
  void fail(Cause cause, Rank culprit, std::string_view detail);

  /// Once something has gone wrong: true if the culprit is settled, and the farewells are out.
  bool settle_blame();
  /// After that: true if no write of the culprit can land here later than the error.
  bool has_outlasted_culprits_stores();
  [[nodiscard]] Task::Ending ending() const { return {cause_, {.peer = culprit_}, detail_.data()}; }
  /// At the end of each collective. The detail stays until the next one fails.
  void reset();

 private:
  enum class State : std::uint8_t {
    watching,
    awaiting_farewell,
    asking_about_leaver,
    weighing,
    failed,
  };

  /// Nobody waits for the answer to a question that no longer matters.
  using Question = DetachedRequest;

  template <typename... Arguments>
  void describe(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    *fmt::format_to_n(detail_.data(), detail_.size() - 1, format,
                      std::forward<Arguments>(arguments)...)
         .out = '\0';
  }

  [[nodiscard]] Rank third_to_ask() const;
  void await_farewell();
  void lose_partner(const Error& error);
  void hear_about_leaver();
  /// For a value that the agent of the member `closed_at` has given.
  void hear(std::uint64_t value, Rank closed_at);
  void begin_weighing(wire::Blame blame);
  void weigh();
  /// With the detail that has been described.
  void conclude(Cause cause, Rank culprit);

  GroupState& group_;
  State state_ = State::watching;
  Instant due_{};  ///< When to ask again, or to do without an answer.
  Question at_self_;
  Question at_other_;
  Question at_third_;
  std::uint32_t times_asked_ = 0;
  Rank partner_;
  wire::Blame blame_;
  bool could_weigh_ = false;   ///< False if only a culprit out of this group's reach could tell.
  bool weighs_again_ = false;  ///< Whether `blame_` is one that an earlier group left in doubt.
  bool was_broken_ = false;    ///< When the weighing began.
  Cause cause_{};
  Rank culprit_;
  std::array<char, 200> detail_{};
};

/// Breaks the group, and lets any member that asks know it. Then it tells the neighbours, once, if
/// it has the memory. No collective of the group may be running on another thread.
void close_collectives(GroupState& group);

}  // namespace orrery::rank
