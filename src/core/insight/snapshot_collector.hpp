// Asks a machine's ranks for their snapshots, and gathers the answers. It runs in the agent.
//
//              somebody asks for a census
//   resting ------------------------------> collecting
//      ^------- the census is taken ------------+   once all have answered, or had their time
//
// A rank has at most one request open. So one that a debugger holds gets a single report however
// often a census is taken, and delays only the first.
#pragma once

#include "core/protocol/endpoints.hpp"
#include "wire/snapshot.hpp"

namespace orrery::core {

class SnapshotCollector {
 public:
  /// How long a rank has to answer. A running one takes longer only on an overloaded host.
  static constexpr Duration patience = 500ms;

  SnapshotCollector(const Environment& environment, Directory& directory, Endpoints& endpoints)
      : environment_(environment), directory_(directory), endpoints_(endpoints) {}

  /// Does nothing while it is collecting, so those who ask meanwhile share one census.
  void start(std::size_t list_limit);
  /// Whether it is collecting, and no rank is worth waiting for any longer.
  [[nodiscard]] bool is_done() const { return collecting_ && !awaits_a_rank(); }
  /// Discards the complete snapshots.
  void finish();

  // Each of these is false if the rank was not asked, or its answer is malformed.
  bool take(Endpoint& endpoint, const wire::SnapshotEntryCommand& command);
  bool take(Endpoint& endpoint, const wire::SnapshotLossCommand& command);
  bool take(Endpoint& endpoint, const wire::SnapshotEndCommand& command);

 private:
  [[nodiscard]] bool awaits_a_rank() const;
  template <typename Record>
  bool append(Endpoint& endpoint, std::vector<Record>& list, Record record);

  const Environment& environment_;
  Directory& directory_;
  Endpoints& endpoints_;
  bool collecting_ = false;
};

}  // namespace orrery::core
