// Whom the ranks of a job have been waiting for, and why. See journal/who-the-others-wait-for.md.
//
// A rank that holds the others up waits far less than they do. What it did instead gives the cause.
// Every measure is compared with the job's typical one, so what slows all alike accuses nobody.
#pragma once

#include <optional>
#include <span>

#include "wire/pace.hpp"

namespace orrery::core {

struct Laggard {
  enum class Cause : std::uint8_t {
    stolen_time,
    interrupts,
    link,       ///< Most of this machine's links are slow, so it is the cause.
    more_work,  ///< Or slower cores, which no account of the kernel tells apart from that.
    network,    ///< All ranks wait for links. That to `peer` is the worst, at whichever end.
  };

  /// Whether the same ranks would have done better on another machine.
  [[nodiscard]] bool is_fault_of_machine() const { return cause <= Cause::link; }

  Cause cause{};
  std::size_t machine = 0;
  std::size_t peer = 0;
  /// Empty if the evidence is about the machine as a whole.
  std::vector<wire::Slot> slots;
  /// The share of its time that the worst of them loses, or that the link holds ranks up. For more
  /// work, it is how much longer than the typical rank it is busy.
  double share = 0;
  /// Of a link. The rate is that while it is busy, in both directions together.
  double bytes_per_second = 0;
  double round_trip_microseconds = 0;
};

struct Verdict {
  /// The share of its time that the typical rank waits. Nothing before any has been measured.
  std::optional<double> waiting;
  /// In the order of their causes, and then the worst first.
  std::vector<Laggard> laggards;
};

/// The links' peers are indexes into `machines`. The caller leaves out ranks that are spares.
Verdict find_laggards(std::span<const wire::Pace> machines);

}  // namespace orrery::core
