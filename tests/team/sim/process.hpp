// One simulated process: the real `Member`, a host for it, and a program that saves at every step.
#pragma once

#include <functional>

#include "team/protocol/member.hpp"

namespace orrery::team::sim {

class World;

class Process final : Host {
 public:
  Process(World& world, Identity identity, SharedView founding);

  [[nodiscard]] Rank rank() const { return identity_.rank; }
  [[nodiscard]] Token token() const { return identity_.token; }
  [[nodiscard]] bool alive() const { return alive_; }
  [[nodiscard]] bool killed() const { return killed_; }
  [[nodiscard]] const Member& member() const { return member_; }
  [[nodiscard]] bool works_in(std::uint32_t view) const;
  [[nodiscard]] std::optional<Label> label_of(ShardId shard) const;

  void deliver(Rank from, const Message& message);
  void deliver(ShardId shard, Label label, std::uint32_t view);
  /// Brings the failure detector up to date about these ranks.
  void review(std::shared_ptr<const std::vector<Rank>> ranks, bool loses_them_first = false);
  /// Takes them for lost, until the next review.
  void doubt(std::shared_ptr<const std::vector<Rank>> ranks);
  void revoke();
  void pause_until(Instant until) { paused_until_ = std::max(paused_until_, until); }
  void kill();

 private:
  void send(Rank to, Message message) override;
  SharedView unpack(const PackedView& packed, const SharedView& own) override;
  std::optional<Address> next_address() override;
  bool enter_view(const SharedView& view, bool as_member) override;
  void leave_view() override { in_view_ = false; }
  void send_shard(Rank to, ShardId shard) override;
  void receive_shard(Rank from, ShardId shard) override;
  void drop_shard(ShardId shard) override;

  /// Gives the member an event once this process runs, and lets the program act on the result.
  void handle(std::function<void()> event);
  void measure();
  void begin_step();
  void run_program();
  void wake_at(Instant when);

  World& world_;
  Identity identity_;
  Member member_;
  bool alive_ = true;
  bool killed_ = false;
  Instant paused_until_;
  Instant timer_ = never;

  std::map<ShardId, Label> shards_;
  std::optional<Address> next_address_;
  bool in_view_ = false;
  std::map<Rank, Token> known_restarts_;

  // The program.
  std::optional<std::uint64_t> step_;  ///< Set once it has been restored in this view.
  Instant step_ends_ = never;
  bool is_paused_ = false;
};

}  // namespace orrery::team::sim
