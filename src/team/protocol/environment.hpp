// What the parts of one process's team protocol share, and what they ask of the world. They have
// no I/O, clock or thread of their own, so a simulation can stand in for the world.
#pragma once

#include <optional>
#include <random>

#include "team/protocol/codec.hpp"
#include "team/protocol/timing.hpp"

namespace orrery::team {

/// No method may call back into the protocol. `leave_view` and `drop_shard` must not throw.
class Host {
 public:
  virtual ~Host() = default;

  virtual void send(Rank to, Message message) = 0;
  /// As `team::unpack`. The processes of a simulation share the result.
  virtual SharedView unpack(const PackedView& packed, const SharedView& own) {
    return team::unpack(packed, *own);
  }

  /// The address of an endpoint that no view has used yet, if one can be had.
  virtual std::optional<Address> next_address() = 0;
  /// Uses up that endpoint. A member gets false if the endpoint that the view names has gone.
  virtual bool enter_view(const SharedView& view, bool as_member) = 0;
  /// Ends all operations of the view, the application's and the transfers of shards alike.
  virtual void leave_view() = 0;

  /// A shard moves once both ends have asked. The receiver's host then calls `shard_arrived`.
  /// Nothing is retried: a host whose transfer fails revokes the view.
  virtual void send_shard(Rank to, ShardId shard) = 0;
  virtual void receive_shard(Rank from, ShardId shard) = 0;
  virtual void drop_shard(ShardId shard) = 0;
};

struct Identity {
  Rank rank;
  Token token;
  std::int32_t rack = 0;
  std::uint64_t checkpoint_bytes = 0;
  bool follows_crash = false;  ///< Whether the rank's previous process has died by its own doing.
  wire::Share lost_at_start = 0;  ///< Of its time, in a trial of its core.
};

struct Environment {
  Host& host;
  Identity self;
  Shape shape;
  Duration patience;
  SharedView view;
  Instant now;
  /// A team that never saves has no checkpoint to wait for before it admits a process.
  bool is_stateless = false;
  std::vector<bool> suspected = std::vector<bool>(view->entries.size());
  std::minstd_rand random{static_cast<std::uint32_t>(self.token.value + 7919 * self.rank.value)};

  [[nodiscard]] const Layout& layout() const { return *view->layout; }
  [[nodiscard]] int machine_of(Rank rank) const { return layout().machine_of(rank); }
  [[nodiscard]] const std::vector<Rank>& neighbours() const {
    return layout().ranks_on(machine_of(self.rank));
  }
  [[nodiscard]] bool is_member() const { return view->names(self.rank, self.token); }
  [[nodiscard]] bool is_participant() const {
    return is_member() && view->has_participant(self.rank);
  }
  [[nodiscard]] bool suspects(Rank rank) const { return suspected[rank.value]; }
  [[nodiscard]] std::vector<Rank> all_ranks() const {
    std::vector<Rank> ranks(suspected.size());
    for (Rank rank; rank.value < std::ssize(ranks); ++rank.value) ranks[rank.value] = rank;
    return ranks;
  }
  [[nodiscard]] std::vector<Rank> reachable(std::vector<Rank> ranks) const {
    std::erase_if(ranks, [&](Rank rank) { return suspects(rank); });
    return ranks;
  }

  void send(Rank to, auto body) { host.send(to, {view->number, std::move(body)}); }
  std::size_t random_below(std::size_t limit) { return random() % limit; }
  Duration random_up_to(Duration limit) { return random_below(limit / 1ms + 1) * 1ms; }
};

}  // namespace orrery::team
