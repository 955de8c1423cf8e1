// Puts a team's recoveries and its end into words, and tells the launcher if that wants to know.
// It also keeps the latest recoveries, and whether this is a spare, where `orrery status` looks.
#pragma once

#include <deque>

#include "base/descriptor.hpp"
#include "orrery/orrery.hpp"
#include "team/protocol/member.hpp"
#include "wire/team_note.hpp"
#include "wire/team_recovery.hpp"

namespace orrery::team {

/// Why the team has ended for this member. `trouble` is the last local error, if any.
std::string explain(const Member& member, const std::string& trouble);

/// Gives no socket unless the launcher wants notes.
Outcome<Descriptor> reach_launcher();

class Reporter {
 public:
  Reporter(const Job& job, Descriptor launcher);

  /// After each round of the protocol. `start` is the step that the view starts from, once known.
  void observe(const Member& member, Instant now, const std::string& trouble,
               std::optional<std::uint64_t> start);

 private:
  [[nodiscard]] std::string describe(const wire::TeamRecovery& recovery,
                                     std::span<const Relief> reliefs) const;
  void note_recovery(const View& view, std::uint64_t step, Duration took);
  void post_figures();
  void mark_spare(const Member& member);
  void tell(wire::TeamFate fate, const std::string& text) const;

  const Job& job_;
  Descriptor launcher_;
  std::uint16_t run_ = 0;
  std::optional<bool> has_met_team_;  ///< As the launcher was last told.
  bool has_told_end_ = false;
  std::uint32_t seen_view_ = 0;
  std::optional<Instant> stalled_since_;  ///< From a revocation until a later view is restored.
  std::deque<wire::TeamRecovery> recoveries_;  ///< The latest comes first.
  std::vector<Request> figures_;
  std::optional<Request> spare_mark_;
};

}  // namespace orrery::team
