#include "team/protocol/lookout.hpp"

namespace orrery::team {

void Lookout::reset() {
  gathered_ = {};
  report_at_ = environment_.now + report_interval;
  concern_ = Concern::none;
  wants_trial_ = false;
  trial_ = untried;
  judge_.reset();
}

bool Lookout::wants_pace() const {
  if (environment_.is_stateless) return false;  // It has no save at which to change.
  return environment_.view->has_idle_machine && speaks() && environment_.now >= report_at_;
}

void Lookout::note_pace(wire::Pace pace, bool is_saving) {
  report_at_ = environment_.now + report_interval;
  gathered_.machines.push_back({environment_.self.rank, std::move(pace)});
  if (duties().parent != no_rank) {
    return environment_.send(duties().parent, std::exchange(gathered_, {}));
  }
  judge_.note(std::exchange(gathered_, {}));
  if (shuns_pauses()) return;
  const Concern found = is_saving && concern_ == Concern::change ? concern_ : judge_.review();
  if (found != Concern::none || concern_ != Concern::none)
    hear(environment_.self.rank, Alert{found});
}

void Lookout::ask_for_trial() {
  wants_trial_ = environment_.view->slots_on[environment_.machine_of(environment_.self.rank)] == 0;
}

void Lookout::note_trial(wire::Share lost) {
  if (!std::exchange(wants_trial_, false)) return;
  trial_ = lost;
  hear(Paces{.trials = {{environment_.self.rank, lost}}});
}

void Lookout::hear(Paces paces) {
  if (!environment_.is_participant()) return;
  if (!speaks()) return environment_.send(duties().parent, std::move(paces));
  std::ranges::move(paces.machines, std::back_inserter(gathered_.machines));
  std::ranges::move(paces.trials, std::back_inserter(gathered_.trials));
}

void Lookout::hear(Rank from, Alert alert) {
  if (!environment_.is_participant()) return;
  if (alert.concern == Concern::failed_pause) {
    // Many slots may give up at once.
    if (shuns_pauses() && environment_.now - pause_failed_at_ < repeat_interval) return;
    pause_failed_at_ = environment_.now;
    const Rank parent = duties().parent;
    if (parent != no_rank && parent != from) environment_.send(parent, alert);
  }
  concern_ = shuns_pauses() ? Concern::none : alert.concern;
  alert_lapses_at_ = environment_.now + report_life;
  if (concern_ != Concern::none) ask_for_trial();
  for (const Rank child : duties().children) {
    if (child != from) environment_.send(child, alert);
  }
}

bool Lookout::shuns_pauses() const {
  return pause_failed_at_ != never &&
         (environment_.now - pause_failed_at_) / waits_after_failed_pause < environment_.patience;
}

const View::Duties& Lookout::duties() const {
  return environment_.view->duties[environment_.self.rank.value];
}

bool Lookout::speaks() const {
  return duties().parent == no_rank ||
         environment_.layout().distance(environment_.self.rank, duties().parent) > 1;
}

}  // namespace orrery::team
