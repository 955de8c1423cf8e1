// Whose loss fails the wildcard receives of one context: the members of its groups.
#pragma once

#include "core/match/hash_tables.hpp"
#include "wire/identity.hpp"

namespace orrery::core {

/// `any_peer` stands for all ranks of the job. A receive may outlive its group, so a member that
/// has been dismissed still counts for those that were posted before. An `order` is a receive's.
class ContextMembers {
 public:
  void enroll(wire::PeerId peer) {
    ++members_[peer.packed()].groups;
    ++enrolments_;
  }

  /// `next_order` is 0 if no receive is waiting.
  void dismiss(wire::PeerId peer, std::uint64_t next_order) {
    const auto found = members_.find(peer.packed());
    if (found == members_.end() || found->second.groups == 0) return;
    if (--enrolments_ == 0) vacant_from_ = next_order;
    if (--found->second.groups > 0) return;
    found->second.counts_below = next_order;
    if (next_order == 0) members_.erase(found);
  }

  /// For when no receive is waiting.
  void forget_dismissed() {
    absl::erase_if(members_, [](const auto& entry) { return entry.second.groups == 0; });
  }

  void rename(wire::PeerId from, wire::PeerId to) {
    if (const auto entry = members_.extract(from.packed())) members_[to.packed()] = entry.mapped();
  }

  [[nodiscard]] bool has(wire::PeerId peer, bool is_rank, std::uint64_t order) const {
    if (enrolments_ == 0 && order >= vacant_from_) return is_rank;
    return counts(peer, order) || (is_rank && counts(wire::any_peer, order));
  }
  [[nodiscard]] std::size_t size() const { return members_.size(); }
  [[nodiscard]] bool is_vacant() const { return enrolments_ == 0; }

  template <typename Visit>
  void for_each_named(Visit visit) const {
    for (const auto& [packed, member] : members_) {
      const auto peer = wire::PeerId::unpack(packed);
      if (member.groups > 0 && peer != wire::any_peer) visit(peer);
    }
  }

  /// Those that have been dismissed and still count are visited too.
  template <typename Visit>
  void for_each(Visit visit) const {
    for (const auto& [packed, member] : members_) {
      if (packed != wire::any_peer.packed()) visit(wire::PeerId::unpack(packed));
    }
  }

  /// Whether links are kept to those that are no ranks. It outlasts the groups, as a receive may.
  bool watched = false;

 private:
  struct Membership {
    std::uint64_t groups = 0;
    std::uint64_t counts_below = 0;
  };

  [[nodiscard]] bool counts(wire::PeerId peer, std::uint64_t order) const {
    const auto found = members_.find(peer.packed());
    return found != members_.end() &&
           (found->second.groups > 0 || order < found->second.counts_below);
  }

  reserve::HashMap<std::uint32_t, Membership> members_;
  std::uint64_t enrolments_ = 0;
  std::uint64_t vacant_from_ = 0;  ///< With nobody enrolled, the job's ranks are the members.
};

}  // namespace orrery::core
