// Promise 5: between live, connected peers, a transfer takes at most twice its wire time plus 50
// ms.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "faults/checker/history.hpp"
#include "faults/checker/host_log.hpp"

namespace orrery::faults {

struct LateTransfer {
  /// With nothing subtracted.
  Time raw = 0;
  Time subtracted = 0;
  Time bound = 0;
  /// Indented lines with its records, and with the host's stalls meanwhile.
  std::string evidence;
};

/// How one job's transfers fared. A ratio is a transfer's time over its bound.
struct Punctuality {
  /// Those that the promise covers.
  std::size_t judged = 0;
  /// Of the judged: still unfinished at a look after their bound.
  std::size_t late = 0;
  /// The same, by the second of the job in which they started.
  std::map<Time, std::size_t> late_by_second;
  /// Of the judged: would be late, but for a stall of the host.
  std::size_t saved_by_stalls = 0;
  /// Of those: the stalls of no single core would have saved them.
  std::size_t saved_by_holds = 0;
  /// Of the judged: the bound fell between two looks, so they may have been late.
  std::size_t unsure = 0;
  double worst_ratio = 0;
  /// The ratios that 90%, 99% and 99.9% of the judged kept to, with nothing subtracted.
  std::array<double, 3> percentiles{};
  /// The late ones, with the worst last. Of more than `most_described`, only the worst are kept.
  std::vector<LateTransfer> latest;
  /// Those that met an outage before their bound had passed.
  std::size_t apart = 0;
  std::size_t apart_over_bound = 0;
  /// As in the host log.
  Time stolen = 0;

  static constexpr std::size_t most_described = 200;
};

Punctuality check_progress(const History& history, const HostLog& host);

}  // namespace orrery::faults
