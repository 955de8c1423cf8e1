// A view is one configuration of a team: who belongs to it, who computes in which slot, who holds
// whose checkpoints, and which checkpoint the work starts from. Views are numbered, and each has
// one successor, which its members choose by Paxos. A view never changes once it is shared.
#pragma once

#include <memory>
#include <vector>

#include "team/protocol/layout.hpp"

namespace orrery::team {

/// Tells the successive processes of one rank apart. A process that succeeds another draws its
/// token at random, so it can't be taken for the member whose promises it has forgotten.
using Token = Strong<struct TokenKind, std::uint64_t>;
inline constexpr Token no_token{0};
inline constexpr Token first_start{1};

/// A slot is a rank of the application's group. Each slot saves one shard of a checkpoint.
using Slot = std::uint32_t;
inline constexpr Slot no_slot = ~Slot{0};

/// Names the bytes of one checkpoint for ever. Later checkpoints compare greater.
struct CheckpointId {
  std::uint32_t view = 0;
  std::uint32_t sequence = 0;
  friend auto operator<=>(CheckpointId, CheckpointId) = default;
};

struct ShardId {
  CheckpointId checkpoint;
  Slot slot = 0;  ///< In the view that saved it.
  friend auto operator<=>(ShardId, ShardId) = default;
};

/// What the application says about a checkpoint. All slots must say the same.
struct Label {
  std::uint64_t step = 0;
  bool last = false;  ///< The checkpoint is empty, and records that the work is finished.
  friend bool operator==(Label, Label) = default;
};

struct Checkpoint {
  CheckpointId id;
  Label label;
  std::uint32_t shard_count = 0;  ///< 0 before the first save.
};

/// The result of one call of `agree`. Later ones compare greater.
struct Agreement {
  std::uint64_t view = 0;
  std::uint64_t sequence = 0;  ///< From 1 in each view.
  std::uint64_t bits = 0;
  friend auto operator<=>(Agreement, Agreement) = default;
};

/// How a team has ended for one process. The members agree on those that are `is_agreed`. Each
/// process arrives at the others by itself, when it has waited too long for a view.
enum class Ending : std::uint8_t {
  running,
  finished,
  no_progress,
  no_quorum,
  checkpoint_lost,
  too_few_members,
  keeps_crashing,
  folder_unusable,
};

constexpr bool is_agreed(Ending ending) {
  return ending == Ending::finished || ending == Ending::no_progress ||
         ending == Ending::keeps_crashing || ending == Ending::folder_unusable;
}

/// Where the bytes of checkpoints are kept. If it is only on disk, the protocol's shards are empty.
enum class Storage : std::uint32_t { memory, memory_and_disk, disk };

/// What the user wants of every view.
struct Shape {
  std::uint32_t slots = 1;
  std::uint32_t fewest_slots = 1;
  std::uint32_t copies = 1;
  Storage storage = Storage::memory;
};

/// One copy of a shard of the base that must be made when a view starts.
struct Transfer {
  Slot shard = 0;
  Rank from;
  Rank to;
};

/// A process of a slow machine has given its slot to a spare.
struct Relief {
  Rank from;
  Rank to;
};

/// Counts the processes that have died at work.
struct Toll {
  std::uint32_t crashes = 0;  ///< By their own doing, such as an abort or an exit with an error.
  std::uint32_t kills = 0;    ///< By a signal from outside, or with their machine.
  friend auto operator<=>(Toll, Toll) = default;
};

/// A rank whose process has vanished from a slot.
struct Casualty {
  Rank rank;
  Slot missing_from = no_slot;  ///< That slot, until the process or its successor answers.
  std::int32_t machine = 0;     ///< Known once there is a toll.
  Toll toll;
};

struct Deaths {
  std::vector<Casualty> ranks;
  /// By slot, up to the last with a toll. A slot that outlives a view starts its kills from 0.
  std::vector<Toll> slots;
};

struct View {
  struct Entry {
    Token token;      ///< `no_token` if the rank has no member.
    Address address;  ///< Of the endpoint that the member uses in this view only.
    std::uint64_t checkpoint_bytes = 0;  ///< The member's budget.
  };
  /// What a rank has to do, derived from `holders`.
  struct Duties {
    Slot slot = no_slot;
    std::vector<Slot> holds;  ///< The slots whose shards it keeps, its own included.
    /// In the participants' tree. It is the first of the smallest block that has one before it.
    Rank parent = no_rank;
    std::vector<Rank> children;  ///< In ascending order.
  };

  std::uint32_t number = 0;
  Ending outcome = Ending::running;  ///< Any other makes this the last view.
  Shape shape;  ///< The first leader's, so that a machine which rejoins with other options changes
                ///< nothing.
  Checkpoint base;
  Agreement agreed;  ///< The last that stands of all the views before. Any later one has failed.
  std::vector<Entry> entries;              ///< By rank in the job.
  std::vector<std::vector<Rank>> holders;  ///< By slot. The first holder computes in the slot.
  std::vector<Transfer> transfers;
  std::vector<Rank> lost;  ///< The ranks whose processes have lost a slot since the base was saved.
  /// The members that a cut or crashes keep from the work, if the view is short of slots or of
  /// copies without them. They are in ascending order, and ask for a new view once they can reach
  /// the participants.
  std::vector<Rank> needed;
  /// Whether the copies would be more, or further apart, with those members.
  bool lacks_copies = false;
  /// The members that have had too little room for their shards. They work only if they must.
  std::vector<Rank> cramped;
  /// The spares whose machines have been slow, the slowest last. They too work only if they must.
  std::vector<Rank> slow;
  std::vector<Relief> reliefs;  ///< Since the view before, all of whose slots had paused for them.
  /// How many views in a row have ended with neither a fault nor a new checkpoint.
  std::uint32_t futile_views = 0;
  Deaths deaths;  ///< Since the base was saved.
  /// How many checkpoints must be confirmed before this view is ended for a routine repair.
  std::uint32_t repair_after = 1;

  std::shared_ptr<const Layout> layout;  ///< The same in all views, so it never travels.

  // `derive` computes these from the fields above.
  std::vector<Duties> duties;           ///< By rank in the job.
  std::vector<Rank> members;            ///< The voters, in ascending order.
  std::vector<Rank> participants;       ///< The members that hold shards, in ascending order.
  std::vector<std::uint32_t> slots_on;  ///< By machine.
  bool has_idle_machine = false;        ///< One that has members, and no slot.

  /// View 0, which every process knows from the start. Its members are the first processes of all
  /// ranks, and it has no slots. The first working view is thus chosen like any other.
  static std::shared_ptr<const View> founding(std::vector<int> machine_by_rank);

  void derive();

  [[nodiscard]] bool names(Rank rank, Token token) const {
    return entries[rank.value].token == token;
  }
  [[nodiscard]] bool has_member(Rank rank) const { return !names(rank, no_token); }
  [[nodiscard]] bool has_participant(Rank rank) const { return !duties[rank.value].holds.empty(); }
  /// Whether `count` members are over half of all, or exactly half and include the first.
  [[nodiscard]] bool is_quorum(std::size_t count, bool includes_first) const;
  /// The slot that starts from a shard of the base. The shards are dealt out in order.
  [[nodiscard]] Slot heir_of(Slot shard) const;
  /// The shards of the base that a slot starts from.
  [[nodiscard]] std::vector<ShardId> inherited_by(Slot slot) const { return dealt_to(slot, base); }
  [[nodiscard]] std::vector<ShardId> dealt_to(Slot slot, const Checkpoint& checkpoint) const;
  /// Whether the slots start from what the checkpoint folder has, which is at least the base.
  [[nodiscard]] bool starts_from_disk() const {
    return shape.storage != Storage::memory && base.shard_count == 0;
  }
};

using SharedView = std::shared_ptr<const View>;

}  // namespace orrery::team
