// The contexts of one endpoint: their queues, their members, and which of them are closed.
#pragma once

#include <ranges>

#include "core/match/context_index.hpp"
#include "wire/closed_contexts.hpp"
#include "wire/contexts.hpp"

namespace orrery::core {

class Contexts {
 public:
  /// Makes the queues if there are none, and may then forget those of other contexts that are idle.
  ContextQueues& operator[](Context context) {
    if (recent_ == nullptr || recent_->context != context) recent_ = &look_up(context);
    return *recent_;
  }
  [[nodiscard]] const ContextQueues& at(Context context) const { return queues_.at(context); }
  [[nodiscard]] const ContextQueues* find(Context context) const {
    const auto found = queues_.find(context);
    return found != queues_.end() ? &found->second : nullptr;
  }
  auto all() { return queues_ | std::views::values; }
  [[nodiscard]] auto all() const { return queues_ | std::views::values; }
  /// Those that have queues, in ascending order.
  [[nodiscard]] reserve::Vector<Context> between(Context first, Context last) const;

  /// Must follow each push to the context's queues, with the receive or the message's source.
  template <typename Reason>
  void list(ContextQueues& queues, const Reason& reason) {
    if (queues.is_listed) index_.list(entry_of(queues), reason);
  }
  /// Lets later news pass the context by, if what it was listed for has gone.
  void tidy(ContextQueues& queues) {
    if (queues.is_listed) index_.tidy(entry_of(queues));
  }
  /// At least those with a message of one of the peers, or a receive that names one or has it as a
  /// member. Among members, `any_peer` stands for the job's ranks.
  [[nodiscard]] reserve::Vector<Context> concerning(std::span<const wire::PeerId> peers) const {
    return index_.concerning(peers);
  }
  [[nodiscard]] reserve::Vector<Context> awaiting_peers_on(
      reserve::Vector<wire::MachineId> machines) const {
    machines.push_back(wire::any_peer.machine);
    return index_.concerning(machines);
  }

  void enroll(Context context, wire::PeerId peer);
  /// The peer still counts for the receives below `next_order`.
  void dismiss(Context context, wire::PeerId peer, std::uint64_t next_order);
  /// For the receive with that order.
  [[nodiscard]] bool is_member(Context context, std::uint64_t order, wire::PeerId peer,
                               bool is_rank) const;
  /// Null if nobody is enrolled.
  ContextMembers* members(Context context);

  void close(const wire::ClosedContexts::Run& run) { closed_.close(run); }
  /// What the context's errors carry, if it is closed.
  [[nodiscard]] std::optional<std::uint64_t> closure(Context context) const {
    return context.value >= wire::private_contexts ? closed_.find(context) : std::nullopt;
  }

 private:
  ContextQueues& look_up(Context context);
  ContextIndex::Entry entry_of(ContextQueues& queues) {
    return {queues.context, queues, members(queues.context)};
  }
  [[nodiscard]] bool awaits_message_in(Context context) const;
  void forget_some_idle();
  void forget_dismissed();

  reserve::Map<Context, ContextQueues> queues_;
  ContextQueues* recent_ = nullptr;
  Context last_swept_;
  std::uint32_t lookups_ = 0;
  ContextIndex index_;
  /// Apart from the queues, so that a group that is idle has none.
  reserve::Map<Context, ContextMembers> members_;
  reserve::Set<Context> outlived_;  ///< Where receives were waiting when a group was dropped.
  std::size_t outlived_when_swept_ = 0;
  wire::BasicClosedContexts<reserve::Allocator> closed_;
};

}  // namespace orrery::core
