#include "team/protocol/checkpoints.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "base/invariant.hpp"
#include "base/lasting.hpp"

namespace orrery::team {

void Checkpoints::drop_unless(const auto& keep) {
  std::erase_if(held_, [&](const auto& entry) {
    if (keep(entry.first)) return false;
    environment_.host.drop_shard(entry.first);
    return true;
  });
}

void Checkpoints::reset() {
  drop_unless([&](ShardId shard) { return shard.checkpoint == view().base.id; });
  frozen_ = true;
  ready_ = confirmed_ = view().base;
  ready_sequence_ = confirmed_sequence_ = 0;
  ready_children_.clear();
  repeat_at_ = tell_of_skip_at_ = never;
  is_paused_ = false;
  skipped_step_ = 0;
  wanted_repair_ = late_repair_ = Repair::none;
  mislabelled_ = repair_is_due_ = allows_change_ = change_is_due_ = false;
}

void Checkpoints::start() {
  frozen_ = false;
  if (!environment_.is_member()) return;
  std::vector<Transfer> incoming;
  for (const Transfer& transfer : view().transfers) {
    if (transfer.to == environment_.self.rank) incoming.push_back(transfer);
    if (transfer.from != environment_.self.rank) continue;
    environment_.host.send_shard(transfer.to, {view().base.id, transfer.shard});
  }
  // The application waits only for its own shards, so those come first.
  std::ranges::stable_partition(incoming, [&](const Transfer& transfer) {
    return view().heir_of(transfer.shard) == duties().slot;
  });
  for (const Transfer& transfer : incoming) {
    environment_.host.receive_shard(transfer.from, {view().base.id, transfer.shard});
  }
  advance();
}

bool Checkpoints::restored() const {
  return !frozen_ && duties().slot != no_slot &&
         std::ranges::all_of(view().inherited_by(duties().slot),
                             [&](ShardId shard) { return held_.contains(shard); });
}

bool Checkpoints::can_save() const {
  return !frozen_ && duties().slot != no_slot && confirmed_sequence_ > 0 &&
         !confirmed_.label.last && !held_.contains(next_shard());
}

ShardId Checkpoints::next_shard() const {
  return {{view().number, confirmed_sequence_ + 1}, duties().slot};
}

bool Checkpoints::awaits(Rank source) const {
  return !frozen_ && ready_sequence_ == 0 && environment_.is_participant() &&
         std::ranges::any_of(view().transfers, [&](const Transfer& transfer) {
           return transfer.from == source && transfer.to == environment_.self.rank &&
                  !held_.contains({view().base.id, transfer.shard});
         });
}

bool Checkpoints::incomplete() const {
  return skipped_step_ != 0 && std::ranges::any_of(held_, [&](const auto& entry) {
           const auto& [shard, label] = entry;
           return shard.checkpoint > confirmed_.id && !label.last && label.step <= skipped_step_;
         });
}

void Checkpoints::describe(Promise& promise) const {
  promise.repairs = repair_is_due_;
  promise.ready = ready_;
  promise.confirmed = confirmed_;
  for (const auto& [shard, label] : held_) promise.held.push_back(shard);
}

void Checkpoints::save(Label label) {
  ORRERY_INVARIANT(can_save());
  const ShardId shard = next_shard();
  for (const Rank holder : std::span(view().holders[shard.slot]).subspan(1)) {
    environment_.host.send_shard(holder, shard);
  }
  shard_arrived(shard, label);
}

void Checkpoints::shard_arrived(ShardId shard, Label label) {
  // A shard of the base comes twice if it first came just after this process's promise.
  if (shard.checkpoint < confirmed_.id) return environment_.host.drop_shard(shard);
  held_[shard] = label;
  advance();
}

void Checkpoints::ask_for(Repair repair) {
  wanted_repair_ = std::max(wanted_repair_, repair);
  if (repeat_at_ != never) late_repair_ = std::max(late_repair_, repair);
}

void Checkpoints::hear(Rank from, const Ready& ready) {
  if (!environment_.is_participant() || !std::ranges::binary_search(children(), from)) return;
  if (ready.sequence <= confirmed_sequence_) {
    environment_.send(from, Confirmed{confirmed_sequence_});
  } else if (ready.sequence == confirmed_sequence_ + 1) {
    ready_children_[from] = ready;
    ask_for(ready.repair);
    advance();
  }
}

void Checkpoints::hear(const Confirmed& confirmed) {
  if (frozen_) return;
  if (!environment_.is_participant()) {
    // The view's holders have the base now, so the copies that were kept for them can go.
    if (confirmed.sequence > 0) drop_unless([](ShardId) { return false; });
  } else if (confirmed.sequence == ready_sequence_ && ready_sequence_ > confirmed_sequence_) {
    confirm();
  }
}

void Checkpoints::hear(Skipped skipped) {
  if (!environment_.is_participant() || skipped.sequence != confirmed_sequence_ + 1) return;
  if (skipped.step <= skipped_step_) return;
  skipped_step_ = skipped.step;
  tell_of_skip_at_ = environment_.now;
}

void Checkpoints::tick() {
  if (frozen_) return;
  if (environment_.now >= repeat_at_) report();
  if (environment_.now >= tell_of_skip_at_) tell_of_skip();
}

const View::Duties& Checkpoints::duties() const {
  static const Lasting<View::Duties> none;
  return environment_.is_member() ? view().duties[environment_.self.rank.value] : *none;
}

/// The shards of a checkpoint that this process must hold.
std::vector<ShardId> Checkpoints::shards_of(std::uint32_t sequence) const {
  std::vector<ShardId> shards;
  for (const Slot slot : duties().holds) {
    if (sequence == 1) {
      std::ranges::copy(view().inherited_by(slot), std::back_inserter(shards));
    } else {
      shards.push_back({{view().number, sequence}, slot});
    }
  }
  return shards;
}

bool Checkpoints::subtree_is_paused() const {
  return (is_paused_ || duties().slot == no_slot) &&
         std::ranges::all_of(ready_children_,
                             [](const auto& child) { return child.second.is_paused; });
}

void Checkpoints::advance() {
  if (frozen_ || !environment_.is_participant()) return;
  if (ready_sequence_ == confirmed_sequence_) become_ready();
  if (ready_sequence_ == confirmed_sequence_ || repeat_at_ != never) return;
  if (ready_children_.size() < children().size()) return;
  for (const auto& [child, ready] : ready_children_) mislabelled_ |= ready.label != ready_.label;
  if (mislabelled_) return;
  if (parent() != no_rank) return report();

  repair_is_due_ = wanted_repair_ != Repair::none && !ready_.label.last &&
                   ready_sequence_ > (wanted_repair_ == Repair::urgent ? 1 : view().repair_after);
  change_is_due_ = allows_change_ && subtree_is_paused();
  if (!change_is_due_ && (!repair_is_due_ || !view().lacks_copies)) confirm();
}

void Checkpoints::become_ready() {
  const std::uint32_t sequence = confirmed_sequence_ + 1;
  const std::vector<ShardId> shards = shards_of(sequence);
  if (!std::ranges::all_of(shards, [&](ShardId shard) { return held_.contains(shard); })) return;
  if (sequence > 1) {
    const Label label = held_.at(shards.front());
    for (const ShardId shard : shards) mislabelled_ |= held_.at(shard) != label;
    if (mislabelled_) return;
    ready_ = {shards.front().checkpoint, label, static_cast<std::uint32_t>(view().holders.size())};
  }
  ready_sequence_ = sequence;
}

void Checkpoints::report() {
  environment_.send(parent(),
                    Ready{ready_sequence_, ready_.label, wanted_repair_, subtree_is_paused()});
  repeat_at_ = environment_.now + repeat_interval;
}

void Checkpoints::tell_of_skip() {
  const Skipped skipped{confirmed_sequence_ + 1, skipped_step_};
  if (parent() != no_rank) environment_.send(parent(), skipped);
  for (const Rank child : children()) environment_.send(child, skipped);
  tell_of_skip_at_ = environment_.now + repeat_interval;
}

/// Whether this process's slot has as many copies, on as many machines, as the members allow.
bool Checkpoints::has_all_copies() const {
  if (duties().slot == no_slot) return true;
  const auto spread = [&, copies = std::size_t{view().shape.copies}](std::span<const Rank> ranks) {
    std::set<int> machines;
    for (const Rank rank : ranks) {
      machines.insert(environment_.machine_of(rank));
      if (machines.size() == copies) break;
    }
    return std::pair(machines.size(), std::min(ranks.size(), copies));
  };
  return spread(view().holders[duties().slot]) == spread(view().members);
}

void Checkpoints::confirm() {
  // Only a cut excuses a missing copy, and then those behind it ask for a repair once it heals.
  ORRERY_INVARIANT(has_all_copies() || (view().lacks_copies && !view().needed.empty()));
  confirmed_ = ready_;
  confirmed_sequence_ = ready_sequence_;
  ready_children_.clear();
  repeat_at_ = tell_of_skip_at_ = never;
  is_paused_ = false;
  skipped_step_ = 0;
  // No view is repaired before it has a checkpoint of its own.
  if (confirmed_sequence_ > 1) wanted_repair_ = std::exchange(late_repair_, Repair::none);
  const std::vector<ShardId> kept = shards_of(confirmed_sequence_);
  drop_unless([&](ShardId shard) { return std::ranges::binary_search(kept, shard); });
  if (confirmed_.label.last) return;

  for (const Rank child : children()) environment_.send(child, Confirmed{confirmed_sequence_});
  for (const ShardId shard : shards_of(confirmed_sequence_ + 1)) {
    const Rank owner = view().holders[shard.slot].front();
    if (owner != environment_.self.rank) environment_.host.receive_shard(owner, shard);
  }
}

}  // namespace orrery::team
