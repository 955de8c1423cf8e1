// All that waits in one context of an endpoint.
#pragma once

#include "base/buffer_cache.hpp"
#include "core/match/hash_tables.hpp"
#include "core/match/posted_queue.hpp"
#include "core/match/unexpected_queue.hpp"

namespace orrery::core {

/// What has come to a context while a pending copy kept it from matching. See Stalls.
struct ContextStall {
  struct Receive {
    wire::RequestId request;
    std::uint64_t order = 0;
  };

  /// A receive that is to end without a message, once it has been offered those that it may have.
  struct Cancel {
    Receive receive;
    Cause cause{};
    std::uint64_t pushes = 0;  ///< Before it. Only a probe or claim may have a later message.
  };

  PoolIndex push(const Envelope& envelope, Stamp arrived) {
    ++pushes;
    return backlog.push(envelope, arrived);
  }

  bool is_copying = false;
  bool awaits_loan = false;          ///< That copy is of a lent message, and not a tentative one.
  bool has_spared_receives = false;  ///< From a leave, for the sake of a message that they accept.
  UnexpectedQueue backlog;           ///< The messages that no receive has been offered yet.
  reserve::Deque<Receive> receives;  ///< Those that have yet to look at the unexpected messages.
  reserve::Deque<Cancel> cancels;    ///< Of receives, in their order.
  reserve::Vector<Cancel> probes;    ///< The same for probes and claims.
  std::uint64_t pushes = 0;          ///< To the backlog.
  reserve::Set<wire::MachineId> bypassed;  ///< The machines whose picks have gone back unseen.
  /// The room for the payload that is being copied, if only the host has those bytes.
  SharedBytes unfilled;
};

struct ContextQueues {
  [[nodiscard]] bool is_stalled() const { return stall && stall->is_copying; }
  [[nodiscard]] bool awaits_loan() const { return stall && stall->awaits_loan; }
  [[nodiscard]] std::size_t size() const {
    return posted.size() + unexpected.size() + (stall ? stall->backlog.size() : 0) +
           (set_aside ? set_aside->size() : 0);
  }
  bool has_message_for(const Pattern& pattern) {
    return unexpected.find(pattern) != no_index ||
           (stall && stall->backlog.find(pattern) != no_index);
  }
  /// Whether such a receive must not fail yet, as a stall may be all that keeps it from a message.
  bool spares(const Pattern& pattern) {
    if (!stall || !has_message_for(pattern)) return false;
    return stall->has_spared_receives = true;
  }
  /// The same for a cancel, which need not wait for the message that another receive has matched.
  bool owes_message_to(const Pattern& pattern) {
    return stall && (unexpected.has_unmarked(pattern) || stall->backlog.has_unmarked(pattern));
  }
  /// Visits the queues of messages that are not set aside, older messages first.
  template <typename Visit>
  void for_receivable(Visit visit) {
    visit(unexpected);
    if (stall) visit(stall->backlog);
  }
  template <typename Visit>
  void for_all_messages(Visit visit) {
    for_receivable(visit);
    if (set_aside) visit(*set_aside);
  }

  Context context;
  PostedQueue posted;
  UnexpectedQueue unexpected;  ///< Without a stall, no receive that is posted accepts any of these.
  reserve::Unique<UnexpectedQueue> set_aside;  ///< Those of quarantined peers.
  reserve::Unique<ContextStall> stall;
  // For the ContextIndex.
  bool is_listed = false;
  bool lists_members = false;  ///< It does if a wildcard is waiting.
  reserve::HashSet<std::uint32_t> listed_under;
};

}  // namespace orrery::core
