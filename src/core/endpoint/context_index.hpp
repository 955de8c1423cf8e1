// In which contexts of an endpoint something waits that news of a given peer may concern.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>
#include <span>
#include <vector>

#include "core/endpoint/context_members.hpp"
#include "core/match/posted_queue.hpp"
#include "core/match/unexpected_queue.hpp"

namespace orrery::core {

struct ContextQueues {
  PostedQueue posted;
  UnexpectedQueue unexpected;

  // For the ContextIndex.
  bool is_listed = false;
  bool lists_members = false;  ///< It does if a wildcard is waiting.
  absl::flat_hash_set<std::uint32_t> listed_under;
};

/// A context is listed under the sources of its receives and messages. With a wildcard it is listed
/// under its members too, of which `any_peer` stands for the job's ranks. An entry may outlast its
/// reason, so that a match costs nothing. The first few contexts are not listed at all, and count
/// as concerned by everything.
class ContextIndex {
 public:
  static constexpr std::size_t most_unlisted = 64;

  /// A context, its queues, and its members unless it has none.
  struct Entry {
    Context context;
    ContextQueues& queues;
    const ContextMembers* members;
  };

  void add(Context context, ContextQueues& queues);
  void remove(Context context, ContextQueues& queues);

  void list(const Entry& entry, wire::PeerId peer);
  void list(const Entry& entry, const PostedReceive& receive);
  /// Drops the entries that have no reason any more, if so little waits that this is cheap.
  void tidy(const Entry& entry);

  /// In ascending order, like the next.
  [[nodiscard]] std::vector<Context> concerning(std::span<const wire::PeerId> peers) const;
  [[nodiscard]] std::vector<Context> concerning(wire::MachineId machine) const;

 private:
  void insert(const Entry& entry, wire::PeerId peer);
  void insert(const Entry& entry, const PostedReceive& receive);
  void unlist(Context context, ContextQueues& queues);
  void list_afresh(const Entry& entry);
  void limit_stale_entries(const Entry& entry);

  std::set<Context> unlisted_;
  std::set<std::pair<wire::PeerId, Context>> listed_;
};

}  // namespace orrery::core
