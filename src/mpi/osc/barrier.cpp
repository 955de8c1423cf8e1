#include "mpi/osc/barrier.hpp"

#include <utility>

namespace orrery::mpi::osc {

void Barrier::enter() {
  round_ = 0;
  if (broken_ || is_passed()) return;
  tell(round_, Kind::arrival);
  proceed();
}

void Barrier::take_arrival(int round) {
  ++arrivals_.at(round);
  if (!broken_) proceed();
}

void Barrier::proceed() {
  while (!is_passed() && arrivals_[round_] > 0) {
    --arrivals_[round_++];
    if (!is_passed()) tell(round_, Kind::arrival);
  }
}

void Barrier::break_down() {
  if (std::exchange(broken_, true)) return;
  for (int round = 0; has_round(round); ++round) tell(round, Kind::breakdown);
}

void Barrier::tell(int round, Kind kind) {
  const int to = (roster_.own_rank() + (1 << round)) % roster_.size();
  roster_.tell(to, {.kind = kind, .detail = round});
}

}  // namespace orrery::mpi::osc
