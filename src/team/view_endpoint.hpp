// The endpoint that a member uses in one view only, for the application's group and for shards.
// Leaving it ends all of them at once, and nothing of a revoked view can reach a later one.
//
// A shard travels as a header and then in pieces. The sender posts them all, and they wait there.
// The receiver paces them, by posting receives for only a few at a time.
#pragma once

#include <deque>
#include <list>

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

  void send(Rank to, ShardId id, SharedShard shard);
  void receive(Rank from, ShardId id);
  /// Advances the transfers, and returns the shards that are complete. Fails if any has failed.
  Result<std::vector<Arrival>> poll(ShardStore& store);
  /// Whether pieces are arriving, so that `poll` should be called often.
  [[nodiscard]] bool is_receiving() const { return pieces_in_flight_ > 0; }

 private:
  // A request is declared after its buffer, so that it is dropped first.
  struct Outgoing {
    SharedShard shard;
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
  Result<bool> advance(Incoming& incoming, ShardStore& store);

  Endpoint endpoint_;
  SharedView view_;
  Group slots_;
  Group peers_;  ///< Those that this member trades shards with, in the order of first use.
  std::map<Rank, Rank> peer_ranks_;
  std::list<Outgoing> outgoing_;
  std::list<Incoming> incoming_;
  std::size_t pieces_in_flight_ = 0;
};

}  // namespace orrery::team
