// Which reports may overtake those that a holdup keeps back from a rank.
//
// Operations complete in no promised order, and peers are lost in none. What must stay in order is
// the story of each peer: its messages, then its loss, then the errors of that, then its return.
#pragma once

#include <set>

#include "wire/reports.hpp"

namespace orrery::core {

/// A host has one for each holdup, and shows it the reports in the order in which they were made.
class Holdback {
 public:
  [[nodiscard]] bool lets_pass(const wire::CompletionReport& report) const {
    return !bars_all_ && !barred_.contains(report.peer) && !(bars_matches_ && report.matched != 0);
  }
  [[nodiscard]] bool lets_pass(const wire::PeerReport& report) const {
    if (bars_all_ || barred_.contains(report.peer)) return false;
    if (concerns_all(report)) return barred_.empty() && unsettled_.empty();
    const bool returns = report.kind == wire::ReportKind::peer && report.change != PeerChange::lost;
    return !returns || !unsettled_.contains(report.peer);
  }

  /// These come for each report that is kept back, for whatever reason.
  void note(const wire::CompletionReport& report) {
    // It may be a receive, which would seem to wait on while a later one takes its message.
    if (report.matched == 0 && report.cause != Cause::none && !lets_pass(report))
      bars_matches_ = true;
    if (report.cause == Cause::self_stopped) bar_all();
    const bool has_bytes = report.cause == Cause::none || report.cause == Cause::truncated;
    (report.matched != 0 && has_bytes ? barred_ : unsettled_).insert(report.peer);
  }
  void note(const wire::PeerReport& report) {
    barred_.insert(report.peer);
    if (concerns_all(report)) bar_all();
  }
  void bar_all() { bars_all_ = true; }

 private:
  static bool concerns_all(const wire::PeerReport& report) {
    return report.kind == wire::ReportKind::vacancy || report.cause == Cause::self_stopped;
  }

  std::set<wire::PeerId> barred_;     ///< A message or news of these is kept back.
  std::set<wire::PeerId> unsettled_;  ///< The end of some other operation with these is.
  bool bars_matches_ = false;
  bool bars_all_ = false;
};

}  // namespace orrery::core
