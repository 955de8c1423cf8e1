// How an agent learns what a rank keeps in its own memory, for `orrery status` and the metrics.
//
// The agent sends a SnapshotReport. The rank answers with any number of entries and losses, and
// then a SnapshotEndCommand. The agent doesn't ask again before that has come.
#pragma once

#include "wire/census.hpp"
#include "wire/reports.hpp"

namespace orrery::wire {

struct SnapshotReport {
  ReportKind kind = ReportKind::snapshot;
  std::array<std::uint8_t, 3> unused{};
  std::uint32_t list_limit = 0;  ///< The most operations, messages and losses, each. It is not 0.
};

/// The agent fills in the slot, here and in a loss.
struct SnapshotEntryCommand {
  enum class List : std::uint8_t { operations, messages };

  CommandKind kind = CommandKind::snapshot_entry;
  List list{};
  std::array<std::uint8_t, 6> unused{};
  Pending entry;
};

struct SnapshotLossCommand {
  CommandKind kind = CommandKind::snapshot_loss;
  std::array<std::uint8_t, 3> unused{};
  CensusLoss loss;
};

struct SnapshotEndCommand {
  CommandKind kind = CommandKind::snapshot_end;
  std::array<std::uint8_t, 3> unused{};
  std::uint32_t operations = 0;  ///< How many wait in the rank, listed or not.
};

}  // namespace orrery::wire
