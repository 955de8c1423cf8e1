// Remembers the paths that have broken one view after another, as route flap damping does.
//
// A path that drops only large packets, for one, seems sound again a moment after each failure. Its
// two ends would both get slots in every view, and break each. So a machine that is lost again
// before it has confirmed a checkpoint together with this process is held to be unreliable for a
// time, which doubles with every such loss. A team that can't do without it keeps trying, until it
// has failed so often and for so long that it counts as cut off.
//
// A few outages in a row look just the same, and must not leave a team with too few copies once
// they have healed. So while that is at stake, the paths that are avoided are probed.
#pragma once

#include <map>

#include "team/protocol/environment.hpp"

namespace orrery::team {

class FlapDamper {
 public:
  explicit FlapDamper(Environment& environment) : environment_(environment) {}

  /// The view needed the path to that rank. A machine's loss counts once in each view, and further
  /// machines are ignored while the list is full.
  void note_loss(Rank rank, CheckpointId confirmed);
  /// The view has confirmed a checkpoint of its own, so the paths between its participants work.
  void note_progress();

  /// In a view that lacks copies, a path that passes probes is good enough.
  [[nodiscard]] bool distrusts(Rank rank) const;
  void describe(Promise& promise) const;

  void send_due_probes();
  [[nodiscard]] Instant next_probe_at() const;
  /// Returns whether a path has newly passed.
  bool hear(Rank from, Probe probe);

 private:
  struct Flap {
    // The last loss.
    Rank rank;
    Token token;
    std::uint32_t view = 0;
    Instant lost_at;
    bool has_worked_since = false;
    bool passes_probes = false;
    Instant probe_at;
    Duration probe_interval{};
    // The last hold.
    Duration hold{};
    Instant held_until;
    // The losses with no new checkpoint between them.
    CheckpointId confirmed;
    Instant stalled_since;
    int losses = 0;
  };

  [[nodiscard]] Instant probe_due_at(const Flap& flap) const;

  Environment& environment_;
  std::map<int, Flap> flaps_;  ///< By machine.
};

}  // namespace orrery::team
