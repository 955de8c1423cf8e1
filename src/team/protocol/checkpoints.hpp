// One process's bookkeeping of checkpoints: which shards it holds, and when it may drop them.
//
// The checkpoints of a view are numbered from 1. Number 1 is the base, placed on the view's
// holders. For each, a participant goes through these states:
//
//   gathering --holds all its shards--> ready --its subtree is ready--> reported
//       ^                                                                   |
//       +---- drops the one before <--Confirmed, from the root of the tree--+
//
// So it holds at most two checkpoints, and one of them is complete on all holders. In any state,
// `freeze` stops it for the rest of the view. It then neither becomes ready nor drops anything, so
// what it tells a leader stays true.
//
// A slot may pause from its save until the confirmation. If all do, the root can end the view in
// place of confirming, and the next starts from that checkpoint with no step to repeat.
#pragma once

#include <map>
#include <span>

#include "team/protocol/environment.hpp"

namespace orrery::team {

class Checkpoints {
 public:
  explicit Checkpoints(Environment& environment) : environment_(environment) {}

  /// Turns to the environment's view, and keeps only its base. It stays frozen until `start`.
  void reset();
  void start();
  void freeze() { frozen_ = true; }

  [[nodiscard]] bool frozen() const { return frozen_; }
  /// Whether this process has a slot, and the shards that the slot starts from.
  [[nodiscard]] bool restored() const;
  /// Whether it has a slot, and all that it has saved is confirmed.
  [[nodiscard]] bool can_save() const;
  [[nodiscard]] ShardId next_shard() const;
  [[nodiscard]] const Checkpoint& confirmed() const { return confirmed_; }
  [[nodiscard]] std::uint32_t confirmed_sequence() const { return confirmed_sequence_; }
  [[nodiscard]] std::size_t held_count() const { return held_.size(); }
  /// Whether it still waits for that rank to send it a shard of the base.
  [[nodiscard]] bool awaits(Rank source) const;
  /// Whether slots have given one checkpoint different labels, so that it can't be confirmed.
  [[nodiscard]] bool mislabelled() const { return mislabelled_; }
  /// Whether one slot has saved a step that another has skipped, with the same result.
  [[nodiscard]] bool incomplete() const;
  /// Whether a checkpoint has just become whole, as the root knows, while a better view is to be
  /// had. That is the moment at which a change of view loses the least work. A view that lacks
  /// copies then leaves it to its successor to confirm the checkpoint, with all of them.
  [[nodiscard]] bool repair_is_due() const { return repair_is_due_; }
  /// Whether one has just become whole with all slots paused, while the root allows a change.
  [[nodiscard]] bool change_is_due() const { return change_is_due_; }
  [[nodiscard]] bool is_paused() const { return !frozen_ && is_paused_; }
  /// Whether it knows of a slot that has saved since the last confirmation.
  [[nodiscard]] bool is_saving() const {
    return !ready_children_.empty() ||
           (!held_.empty() && held_.rbegin()->first.checkpoint > confirmed_.id);
  }
  /// For the next checkpoint, which this slot has not saved yet. Its confirmation ends the pause.
  void pause() { is_paused_ = true; }
  void end_pause() { is_paused_ = false; }
  void allow_change(bool allows) { allows_change_ = allows; }
  void describe(Promise& promise) const;

  /// The host holds `next_shard`.
  void save(Label label);
  void shard_arrived(ShardId shard, Label label);
  /// This slot will never save that step. It can save.
  void skip(std::uint64_t step) { hear(Skipped{confirmed_sequence_ + 1, step}); }
  void ask_for(Repair repair);
  void hear(Rank from, const Ready& ready);
  void hear(const Confirmed& confirmed);
  void hear(Skipped skipped);

  void tick();
  [[nodiscard]] Instant deadline() const {
    return frozen_ ? never : std::min(repeat_at_, tell_of_skip_at_);
  }

 private:
  [[nodiscard]] const View& view() const { return *environment_.view; }
  [[nodiscard]] const View::Duties& duties() const;
  [[nodiscard]] Rank parent() const { return duties().parent; }
  [[nodiscard]] std::span<const Rank> children() const { return duties().children; }
  [[nodiscard]] std::vector<ShardId> shards_of(std::uint32_t sequence) const;
  [[nodiscard]] bool subtree_is_paused() const;
  void advance();
  void become_ready();
  void report();
  void tell_of_skip();
  [[nodiscard]] bool has_all_copies() const;
  void confirm();
  void drop_unless(const auto& keep);

  Environment& environment_;
  std::map<ShardId, Label> held_;
  bool frozen_ = true;

  Checkpoint ready_;
  Checkpoint confirmed_;
  std::uint32_t ready_sequence_ = 0;
  std::uint32_t confirmed_sequence_ = 0;
  std::map<Rank, Ready> ready_children_;
  Instant repeat_at_ = never;       ///< Set while it has reported, and waits for the confirmation.
  std::uint64_t skipped_step_ = 0;  ///< The latest of any slot since the last confirmation.
  Instant tell_of_skip_at_ = never;

  bool mislabelled_ = false;
  Repair wanted_repair_{};
  Repair late_repair_{};  ///< Asked for since the report, so it rides on the next checkpoint.
  bool repair_is_due_ = false;

  bool is_paused_ = false;
  bool allows_change_ = false;
  bool change_is_due_ = false;
};

}  // namespace orrery::team
