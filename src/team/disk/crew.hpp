// The slots of one generation, as they read and write the checkpoint folder together. Slot 0 does
// all that concerns a whole checkpoint, and each slot its own files. They talk by collectives in a
// context of their own, so a revocation ends whatever they are at.
#pragma once

#include <atomic>

#include "team/disk/folder.hpp"
#include "team/view_endpoint.hpp"

namespace orrery::team::disk {

using Shards = std::vector<std::pair<Slot, SharedShard>>;

class Crew {
 public:
  Crew(SharedView view, std::shared_ptr<ViewEndpoint> endpoint, Group group)
      : view_(std::move(view)), endpoint_(std::move(endpoint)), group_(std::move(group)) {}

  [[nodiscard]] const View& view() const { return *view_; }
  [[nodiscard]] bool leads() const { return group_.rank().value == 0; }

  // Every slot calls these in the same order, and they end alike at all, unless with `revoked`.
  /// Gives this slot's part of the newest good checkpoint, whose step becomes `safe_step`.
  Tried<Shards> resume(Folder& folder, bool has_used_folder);
  /// The least and the greatest of the slots' steps. It also spreads the greatest `safe_step`.
  Tried<std::pair<std::uint64_t, std::uint64_t>> compare(std::uint64_t step);
  /// Slot 0 is to prune afterwards, up to `last_name`.
  Tried<> write(Folder& folder, std::uint64_t step, std::uint32_t shard_count,
                const Shards& shards);

  std::atomic<std::uint64_t> safe_step = 0;
  /// Set by the driver once the generation has ended, and by the keeper if it must.
  std::atomic<bool> is_dismissed = false;
  std::atomic<bool> is_mislabelled = false;
  std::atomic<std::uint64_t> failures = 0;
  std::string failure;  ///< The last. It is the keeper's while that has an offer to write.
  Name last_name;
  /// Whether the disk has room for a checkpoint beside the two that it keeps.
  bool keeps_older = true;

 private:
  /// Each slot gives its own result, and gets that of the first that has failed.
  [[nodiscard]] Tried<> share(const Tried<>& own) const;
  /// Only slot 0 calls `make`.
  template <Plain Value>
  Tried<Value> from_leader(auto make) const;
  Tried<Shards> read(const Folder& folder, Name name);

  SharedView view_;
  std::shared_ptr<ViewEndpoint> endpoint_;
  Group group_;
};

}  // namespace orrery::team::disk
