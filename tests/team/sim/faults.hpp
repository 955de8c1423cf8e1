// What goes wrong in a simulated team, and what the failure detectors make of it.
//
// Faults come at random times, or at the moment when a message of some kind is sent, which aims
// them at the agreement, a restore or a save. Most pass. Kills may last, and so may one cut.
#pragma once

#include <deque>
#include <set>

#include "team/sim/process.hpp"

namespace orrery::team::sim {

class Faults {
 public:
  /// What the machines in `from` send to those in `to` is lost, and the reverse unless `one_way`.
  struct Cut {
    std::vector<bool> from;
    std::vector<bool> to;
    bool one_way = false;
    bool active = true;
    bool noticed = false;  ///< By the failure detectors. Both ends notice a cut in one direction.
    bool noticing = false;
    bool flaps = false;  ///< Each time that it is noticed, it seems mended again at once.
  };

  explicit Faults(World& world) : world_(world) {}

  void plan();
  /// The same harmless thing happens again and again, which must not weaken the team for later.
  void plan_recurring();
  /// Kills a rank at random every 2 s for that long. Each is started again at once.
  void plan_kills(Duration length);
  /// Revokes a view, and then kills, stops or cuts off a speaker as it passes a message on.
  void plan_for_speakers();
  /// For that long, processes wrongly suspect all before them, and so stand for leader. Messages
  /// are lost and late, and ranks are killed and restarted in the midst of an accept or a decide.
  void plan_duels(Duration length);
  /// For that long, the view is revoked again and again. As soon as a successor is chosen, all
  /// messages in flight are lost, and those who have accepted it are killed as far as a quorum
  /// remains. Some return only after the next view, and so are no members of it.
  void plan_for_acceptors(Duration length);
  /// Any fault, at once or soon, at a process that gives or takes a slot.
  void strike_amid_change(Rank victim);
  /// Kills its ranks for good, which everybody knows at once.
  void lose_machine(int machine);
  [[nodiscard]] bool are_over() const;
  /// When the last passing fault has ended, and every failure detector knows that.
  [[nodiscard]] Instant calm_from() const { return calm_from_; }
  /// The machines at the ends of the cut that never heals. For a machine cut off, only that.
  [[nodiscard]] const std::vector<int>& lasting_ends() const { return lasting_ends_; }
  /// Whether that cut seems mended each time that it is noticed.
  [[nodiscard]] bool has_lasting_flaps() const { return has_lasting_flaps_; }
  /// The total length of the passing cuts that seem mended each time that they are noticed.
  [[nodiscard]] Duration time_spent_flapping() const { return time_spent_flapping_; }
  /// Such a run may keep a machine from a slot for long, though not from holding copies.
  [[nodiscard]] bool has_run_of_outages() const { return has_run_of_outages_; }
  /// Whether the plan has no fault that could excuse a view from naming that rank's first process.
  [[nodiscard]] bool spares(Rank rank) const;
  [[nodiscard]] int revocations() const { return revocations_; }

  [[nodiscard]] bool passes(Rank from, Rank to);
  [[nodiscard]] bool seems_cut(Rank one, Rank other) const;
  bool drops_message();
  bool delays_message();
  void observe(const Process& sender, Rank to, const Message& message);
  /// For a message that is about to be delivered. False if it has been lost on its way after all.
  bool arrives(Rank to, const Message& message, Instant sent_at);
  /// An operation between the two is stuck, so a cut that nobody has noticed is found.
  void notice_between(Rank one, Rank other);
  void announce_absence(Rank rank);

 private:
  struct Trigger {
    std::size_t kind = 0;
    int countdown = 0;
  };

  void strike(Rank victim);
  void observe_speakers(Rank sender, Rank to, const Message& message);
  void strike_speaker(Rank speaker);
  void strike_acceptors(Rank leader, std::uint32_t view);
  void stop(Rank rank, Duration length);
  void kill(std::vector<Rank> ranks, bool returns_at_once = false);
  void cut_at(int machine, bool lasting);
  void pause(int machine, Duration length);
  void add(Cut cut, std::optional<Duration> length, bool is_noticed_at_once);
  void notice(Cut& cut);
  void review_across(const Cut& cut, Duration spread);
  void review_everywhere(std::vector<Rank> ranks, Duration delay, Duration spread);
  [[nodiscard]] bool blocks(const Cut& cut, Rank from, Rank to) const;
  [[nodiscard]] std::vector<Rank> ranks_where(const std::function<bool(int)>& chosen) const;
  void lasts_until(Instant end);

  World& world_;
  std::deque<Cut> cuts_;
  std::vector<int> lasting_ends_;
  std::vector<Trigger> triggers_;
  std::optional<Trigger> speakers_trigger_;
  std::optional<Rank> struck_speaker_;
  bool aims_at_acceptors_ = false;
  std::map<std::uint32_t, SharedView> contested_;  ///< The views in which an accept has been sent.
  std::map<std::uint32_t, std::set<Rank>> acceptors_;
  std::uint32_t struck_view_ = 0;
  Instant voided_until_ = Instant::min();
  std::optional<Rank> seems_stopped_;
  std::vector<Rank> departed_;
  Instant last_strike_by_;
  Instant calm_from_;
  Duration time_spent_flapping_{};
  bool has_lasting_flaps_ = false;
  bool has_run_of_outages_ = false;
  int loss_percent_ = 0;
  int delay_percent_ = 0;
  int restart_percent_ = 0;
  int kills_in_agreement_percent_ = 0;
  int revocations_ = 0;
};

}  // namespace orrery::team::sim
