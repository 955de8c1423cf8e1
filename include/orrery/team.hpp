// A job that outlives its machines. docs/recovery.md is the guide.
//
//     auto team = orrery::Team::join({.copies = 3});
//     while (auto generation = team->next()) (void)attempt(*generation);
//     return team->outcome() == orrery::TeamOutcome::finished ? 0 : 1;
//
// A team works in generations. Each has a group of its own, and starts from the last checkpoint.
// When a member is lost, the generation is revoked: its operations fail everywhere, and the
// survivors agree on the next. Checkpoints are kept in the members' memory. With `orrery run
// --checkpoint-folder` they also go to disk, and a later job resumes from there. A team and its
// generations are used by one thread at a time, except that any thread may call `revoke`, and use
// the group and the endpoint.
#pragma once

#include "orrery/orrery.hpp"

namespace orrery::team {
class Driver;
struct Attempt;
}  // namespace orrery::team

#pragma GCC visibility push(default)

namespace orrery {

/// Every process gives the same plan, except for `rack`.
struct TeamPlan {
  /// How many ranks a generation should have. The job's other processes are spares. 0 means all
  /// the job's ranks, less those of `orrery run --spare-machines`.
  int slots = 0;
  /// When spares run out, the team shrinks down to this size. 0 means that it never shrinks.
  int fewest_slots = 0;
  /// How many machines keep each rank's checkpoint, its own included. They are in as many racks as
  /// can be. Where the machines are too few, further processes on them keep the other copies.
  /// 0 asks for the checkpoint folder in their place: a step is confirmed once it is on disk.
  int copies = 3;
  /// The rack of this process's machine, from 0. By default each machine is a rack of its own.
  int rack = -1;
  /// What a process may keep of checkpoints. Only a restore may pass it. 0 means an equal share
  /// of half of the memory that its machine and control group allow, within its allocator's limit.
  std::uint64_t checkpoint_bytes = 0;
  /// How long to wait for a generation before giving up. An error deadline of over 5 s adds four
  /// times its excess.
  Timeout patience = std::chrono::seconds(60);
};

enum class TeamOutcome : std::uint8_t {
  running,
  finished,         ///< Every rank of one generation has called `finish`.
  no_progress,      ///< The program keeps failing or crashing, with no new checkpoint.
  no_quorum,        ///< This process can't reach a majority. The others may be carrying on.
  checkpoint_lost,  ///< A part of the last checkpoint is out of reach, or the folder is unusable.
  too_few_members,  ///< Fewer than `fewest_slots` processes can reach each other.
};

/// What one rank has saved.
struct Shard {
  Rank rank;                         ///< In the generation that saved it.
  std::span<const std::byte> bytes;  ///< Aligned to 64 bytes.
};

/// One process's part in one generation. Dropping it revokes the generation. If nothing else has,
/// its last save first gets up to `orrery run --grace` to reach the checkpoint folder.
class Generation {
 public:
  Generation(Generation&& other) noexcept;
  Generation& operator=(Generation&& other) noexcept;
  ~Generation();

  /// Greater for each later generation, and the same at all its ranks. The first is at least 1.
  [[nodiscard]] std::uint32_t number() const;
  /// The ranks of this generation, in context 0. Contexts from 0x70000000 are Orrery's own.
  [[nodiscard]] Group group() const;
  /// The endpoint of that group. It leaves when the generation is revoked.
  [[nodiscard]] const Endpoint& endpoint() const;

  /// The step of the checkpoint that it starts from, or 0 if it starts afresh.
  [[nodiscard]] std::uint64_t step() const;
  /// This rank's part of that checkpoint, valid until the first `save`. It is the shard of the same
  /// rank, unless the team's size has changed. Then the shards are dealt out in order, and a rank
  /// may get several, or none.
  [[nodiscard]] std::span<const Shard> shards() const;

  /// Every rank calls it with the same step, which is greater than the last, while none of its
  /// messages is in flight. It waits until the checkpoint before is confirmed, copies `state`, and
  /// returns. The copies for other machines are made in the background. Fails with `group_broken`
  /// once the generation is revoked, and with `try_again` if `checkpoint_bytes` is too small.
  /// A rank may then try that step again. If it goes on to a later one, and another rank has saved
  /// that step, the generation is revoked. With no `copies`, it fails at every rank with `system`
  /// if the checkpoint before could not be written.
  ///
  /// When a slow machine is to be replaced, it waits until all ranks have saved, and then fails
  /// with `group_broken`. The next generation starts from this very step.
  Result<> save(std::uint64_t step, ConstBytes state);
  /// Whether the team is waiting for a save, to replace a slow machine. Every rank calls it at the
  /// same points, such as after each step, and gets the same answer. It waits only for the others'
  /// previous call. If it fails, the generation is revoked.
  Result<bool> wants_save();
  /// A step before which no later generation starts. It is `step()`, or one that this generation
  /// has saved, however far the team has come without it.
  [[nodiscard]] std::uint64_t confirmed() const;
  /// The latest step that this rank knows to be whole and synced in the checkpoint folder, or 0.
  /// It outlasts the job and a power cut.
  [[nodiscard]] std::uint64_t on_disk() const;

  /// Every rank calls it, and gets the AND of all their `bits`. Unlike a collective, it ends alike
  /// everywhere: the ranks that go on to the next generation all get that, or all get
  /// `group_broken`. If it succeeds at a rank that is then lost, it does at those too. After a
  /// loss, it waits until the next generation is chosen.
  Result<std::uint64_t> agree(std::uint64_t bits);

  /// Ends the generation at every rank. Losing one of its members does the same.
  void revoke();
  /// Waits until every rank has called it, which ends the team. It succeeds in that one generation
  /// only. If it fails, call `Team::next`. It first gives the last checkpoint up to `patience` to
  /// reach the folder, if there is one.
  Result<> finish();

 private:
  friend class Team;
  explicit Generation(std::unique_ptr<team::Attempt> attempt);
  std::unique_ptr<team::Attempt> attempt_;
};

class Team {
 public:
  /// Takes the place of `Job::join`, in every process of the job.
  static Result<Team> join(const TeamPlan& plan = {});

  Team(Team&& other) noexcept;
  Team& operator=(Team&& other) noexcept;
  /// Leaves the job. If the team is still running, the others go on without this process.
  ~Team();

  /// Revokes the last generation that it gave, and waits for a rank in a later one. Spares wait
  /// here. Once the team has ended, it fails: with `closed` if it has finished, and otherwise with
  /// `group_broken` and the reason.
  Result<Generation> next();
  [[nodiscard]] TeamOutcome outcome() const;

 private:
  explicit Team(std::shared_ptr<team::Driver> driver);
  std::shared_ptr<team::Driver> driver_;
};

}  // namespace orrery

#pragma GCC visibility pop
