// The endpoint that a member uses in one view only, for the application's group and for shards.
// Leaving it ends all of them at once, and nothing of a revoked view can reach a later one.
//
// A shard travels as a header and then in pieces. In a save the sender paces them, since it knows
// when its application will next need them to have arrived. In a restore the receiver does, by
// posting receives for only a few at a time, since it knows which shard its application waits for.
#pragma once

#include <deque>
#include <list>

#include "base/time.hpp"
#include "team/shard_store.hpp"

namespace orrery::team {

class ViewEndpoint {
 public:
  struct Arrival {
    ShardId id;
    SharedShard shard;
  };

  explicit ViewEndpoint(Endpoint endpoint) : endpoint_(std::move(endpoint)) {}

  /// Makes the groups. `self` is a member of the view.
  Result<> enter(SharedView view, Rank self);
  /// Ends every operation. It may take as long as finding a silent peer does.
  void leave();

  [[nodiscard]] const Endpoint& endpoint() const { return endpoint_; }
  /// Only for a member that has a slot.
  [[nodiscard]] const Group& group() const { return slots_; }

  /// The copies of a save, also those that have begun, are spread over this time.
  void spread_saves_over(Duration time) {
    spread_ = time;
    last_active_at_ = Clock::now();
  }
  void send(Rank to, ShardId id, SharedShard shard);
  void receive(Rank from, ShardId id);
  /// Advances the transfers, and returns the shards that are complete. Fails if any has failed.
  Result<std::vector<Arrival>> poll(ShardStore& store);
  /// Whether any shard is on its way, or, if those count, has yet to set out.
  [[nodiscard]] bool has_transfers(bool counts_expected) const;
  /// When a transfer that somebody waits for was last begun, or has moved on.
  [[nodiscard]] Instant last_active_at() const { return last_active_at_; }

 private:
  // A request is declared after its buffer, so that it is dropped first.
  struct Outgoing {
    Rank to;
    ShardId id;
    SharedShard shard;
    Instant started = Clock::now();
    std::size_t posted = 0;  ///< How many bytes have had their sends.
    std::deque<Request> requests;
  };
  struct Incoming {
    Rank from;
    ShardId id;
    StoredShard::Header header;
    SharedShard shard;       ///< Once the header has come.
    std::size_t posted = 0;  ///< How many bytes have had their receives.
    std::deque<Request> requests;
  };

  Rank peer(Rank rank_in_job);
  [[nodiscard]] Tag tag_of(ShardId id) const;
  [[nodiscard]] bool is_of_base(ShardId id) const { return id.checkpoint == view_->base.id; }
  void post_due_pieces(Outgoing& outgoing, bool has_moved);
  Result<bool> advance(Incoming& incoming, ShardStore& store);

  Endpoint endpoint_;
  SharedView view_;
  Group slots_;
  Group peers_;  ///< Those that this member trades shards with, in the order of first use.
  std::map<Rank, Rank> peer_ranks_;
  std::list<Outgoing> outgoing_;
  std::list<Incoming> incoming_;
  std::size_t pieces_in_flight_ = 0;  ///< Of the base, to this process.
  Duration spread_{};
  Instant last_active_at_;
};

}  // namespace orrery::team
