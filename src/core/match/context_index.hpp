// In which contexts of an endpoint something waits that news of a given peer may concern.
#pragma once

#include <span>

#include "core/match/context_members.hpp"
#include "core/match/context_queues.hpp"

namespace orrery::core {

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
  [[nodiscard]] reserve::Vector<Context> concerning(std::span<const wire::PeerId> peers) const;
  [[nodiscard]] reserve::Vector<Context> concerning(
      std::span<const wire::MachineId> machines) const;

 private:
  void insert(const Entry& entry, wire::PeerId peer);
  void insert(const Entry& entry, const PostedReceive& receive);
  void unlist(Context context, ContextQueues& queues);
  void list_afresh(const Entry& entry);
  void limit_stale_entries(const Entry& entry);

  reserve::Set<Context> unlisted_;
  reserve::Set<std::pair<wire::PeerId, Context>> listed_;
};

}  // namespace orrery::core
