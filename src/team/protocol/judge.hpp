// Decides which machines should give their work to idle ones. See
// journal/replacing-slow-machines.md.
//
// A machine must lose much more time than the typical one, through a fault of its own, and for long
// enough, while an idle machine does far better in its trials. Each change is a strike against both
// machines. It doubles the time that their next fault must last, and that they rest when idle.
//
// Only the root of the participants' tree judges. But every process counts the strikes, as any may
// become the root.
#pragma once

#include <map>

#include "team/protocol/environment.hpp"

namespace orrery::team {

class Judge {
 public:
  explicit Judge(Environment& environment) : environment_(environment) {}

  /// Turns to the environment's view.
  void reset();
  void note(Paces paces);
  Concern review();
  /// Asks the leader for the change that the last review has found.
  void describe(Promise& promise);

 private:
  template <typename Value>
  struct Dated {
    Value value{};
    Instant at;
  };

  /// By machine, the share of its time that it loses, if that is worth a change.
  [[nodiscard]] std::map<int, double> find_losses() const;
  /// Those that are idle and rested, and have that many processes that lose less. The best is
  /// first.
  [[nodiscard]] std::vector<int> stand_ins(std::size_t processes, double loss) const;
  [[nodiscard]] int strikes_of(int machine) const;
  void strike(int one, int other);

  Environment& environment_;
  std::map<int, Dated<wire::Pace>> paces_;
  std::map<Rank, Dated<double>> trials_;
  std::map<int, Duration> evidence_;  ///< It grows while a change would help, and else shrinks.
  std::map<int, Dated<int>> strikes_;
  Instant reviewed_at_;
  std::vector<int> slow_;
  std::vector<int> sound_;
  bool has_asked_ = false;
};

}  // namespace orrery::team
