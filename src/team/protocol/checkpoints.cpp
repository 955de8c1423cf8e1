#include "team/protocol/checkpoints.hpp"

#include <algorithm>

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
  position_ = std::ranges::lower_bound(view().participants, environment_.self.rank) -
              view().participants.begin();
  ready_ = confirmed_ = view().base;
  ready_sequence_ = confirmed_sequence_ = 0;
  ready_children_.clear();
  repeat_at_ = never;
  mislabelled_ = wants_repair_ = repair_is_due_ = false;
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

void Checkpoints::describe(Promise& promise) const {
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

void Checkpoints::hear(Rank from, const Ready& ready) {
  if (!environment_.is_participant() || !std::ranges::binary_search(children(), from)) return;
  if (ready.sequence <= confirmed_sequence_) {
    environment_.send(from, Confirmed{confirmed_sequence_});
  } else if (ready.sequence == confirmed_sequence_ + 1) {
    ready_children_[from] = ready.label;
    wants_repair_ |= ready.wants_repair;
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

void Checkpoints::tick() {
  if (environment_.now >= deadline()) report();
}

const View::Duties& Checkpoints::duties() const {
  static const Lasting<View::Duties> none;
  return environment_.is_member() ? view().duties[environment_.self.rank.value] : *none;
}

std::span<const Rank> Checkpoints::children() const {
  const std::span<const Rank> all = view().participants;
  const auto rest = all.subspan(std::min(position_ * fan_out + 1, all.size()));
  return rest.first(std::min(fan_out, rest.size()));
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

void Checkpoints::advance() {
  if (frozen_ || !environment_.is_participant()) return;
  if (ready_sequence_ == confirmed_sequence_) become_ready();
  if (ready_sequence_ == confirmed_sequence_ || repeat_at_ != never) return;
  if (ready_children_.size() < children().size()) return;
  for (const auto& [child, label] : ready_children_) mislabelled_ |= label != ready_.label;
  if (mislabelled_) return;
  if (position_ > 0) return report();

  repair_is_due_ = wants_repair_ && ready_sequence_ > view().repair_after;
  confirm();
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
  environment_.send(view().participants[(position_ - 1) / fan_out],
                    Ready{ready_sequence_, ready_.label, wants_repair_});
  repeat_at_ = environment_.now + repeat_interval;
}

void Checkpoints::confirm() {
  confirmed_ = ready_;
  confirmed_sequence_ = ready_sequence_;
  ready_children_.clear();
  repeat_at_ = never;
  wants_repair_ = false;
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
