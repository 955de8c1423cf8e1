// One process's part in finding slow machines, while a view has a machine that could stand in.
//
// Each machine's speaker sends its pace up the participants' tree, with all that has come from
// below, and the root judges. While that suspects a machine, an alert comes down the tree. It has
// idle machines try their cores, and at last has the slots pause at their next save. Reports and
// alerts lapse unless they are renewed, so a message that is lost costs only time.
#pragma once

#include "team/protocol/judge.hpp"

namespace orrery::team {

class Lookout {
 public:
  explicit Lookout(Environment& environment) : environment_(environment) {}

  /// Turns to the environment's view.
  void reset();

  [[nodiscard]] Concern concern() const {
    return environment_.now < alert_lapses_at_ ? concern_ : Concern::none;
  }
  /// For a participant of a view that is not revoked.
  [[nodiscard]] bool wants_pace() const;
  /// During a save that may be paused, all ranks wait. The root then keeps its verdict.
  void note_pace(wire::Pace pace, bool is_saving);

  /// Does nothing at a machine that has slots.
  void ask_for_trial();
  [[nodiscard]] bool wants_trial() const { return wants_trial_; }
  void note_trial(wire::Share lost);
  /// A process that is no participant sends the result with its next hello.
  wire::Share take_trial() { return std::exchange(trial_, untried); }

  void hear(Paces paces);
  void hear(Rank from, Alert alert);

  void describe(Promise& promise) { judge_.describe(promise); }

 private:
  [[nodiscard]] const View::Duties& duties() const;
  [[nodiscard]] bool speaks() const;
  /// A pause that has failed is likely to fail again.
  [[nodiscard]] bool shuns_pauses() const;

  Environment& environment_;
  Judge judge_{environment_};
  Paces gathered_;  ///< Since this speaker's last report.
  Instant report_at_;
  Instant pause_failed_at_ = never;
  Concern concern_{};
  Instant alert_lapses_at_;
  bool wants_trial_ = false;
  wire::Share trial_ = untried;
};

}  // namespace orrery::team
