// Runs one process's `Member` on a thread of its own, so that the process votes, relays and stores
// copies while the application computes, and lets the application's thread wait for it.
//
// The thread sleeps until the job's endpoint has news. It can't also sleep on the generation's, so
// it polls that while shards are on their way.
#pragma once

#include <condition_variable>
#include <mutex>

#include "orrery/team.hpp"
#include "rank/api/doze.hpp"
#include "rank/session/fork_guard.hpp"
#include "team/disk/keeper.hpp"
#include "team/disk/reprieve.hpp"
#include "team/job_host.hpp"
#include "team/reports.hpp"
#include "team/save_cadence.hpp"
#include "team/save_poll.hpp"

namespace orrery::team {

class Driver;

/// Empty if the job has none.
std::string checkpoint_folder();

/// What a `Generation` holds. The member may be views ahead of it, so nothing that the member knows
/// is an answer for the generation unless it names this view.
struct Attempt {
  std::shared_ptr<Driver> driver;
  SharedView view;
  std::shared_ptr<ViewEndpoint> endpoint;
  std::shared_ptr<std::atomic<std::uint64_t>> confirmed_step;
  std::vector<SharedShard> restored;
  std::vector<Shard> shards;         ///< The bytes of `restored`.
  std::shared_ptr<disk::Crew> crew;  ///< If the job has a checkpoint folder.
  std::uint64_t first_step = 0;
  std::uint64_t last_step = 0;
  std::uint64_t last_tried_step = 0;  ///< Later than `last_step` after a save that has failed.
  SaveCadence cadence;
  std::optional<Group> agreeing;  ///< The slots again, in the context for `agree`.
  std::uint64_t agreements = 0;
  SavePoll save_poll;
};

class Driver : public std::enable_shared_from_this<Driver> {
 public:
  /// The plan has no defaults left in it.
  Driver(Job job, Group all_ranks, const TeamPlan& plan, Descriptor launcher);

  /// Whether this is a forked child, which lacks the thread, and must neither call nor destroy
  /// this.
  [[nodiscard]] bool inherited() const { return fork_guard_.inherited(); }

  Result<> start();
  /// Every call fails afterwards.
  void stop();

  Result<std::unique_ptr<Attempt>> next();
  Result<> save(Attempt& attempt, Label label, ConstBytes state);
  Result<bool> wants_save(Attempt& attempt);
  Result<std::uint64_t> agree(Attempt& attempt, std::uint64_t bits);
  Result<> finish(Attempt& attempt);
  void revoke(const View& view);
  /// For a program that may be on its way out. It may have heard of a SIGTERM from another rank.
  void await_disk_for_grace(const View* view = nullptr);
  [[nodiscard]] Ending outcome();

 private:
  using Lock = std::unique_lock<std::mutex>;

  static constexpr std::string_view mislabelled =
      "the ranks gave different steps to one save, or not all called finish";

  /// Waits for a slot in a view that the application has not had.
  Result<std::unique_ptr<Attempt>> enter(Lock& lock);
  /// A spare's waiting thread is on the core that its work would have, so it makes the trials.
  void await_slot(Lock& lock);
  /// Waits after a save at which a slow machine may be replaced.
  Result<> pause(const View& view, Lock& lock);
  /// Readies `agreeing`. Fails once the generation is revoked.
  Result<> prepare_to_agree(Attempt& attempt);
  /// Succeeds once every slot has recorded the agreement.
  Result<> reach(Attempt& attempt, Agreement& agreement);
  void run();
  /// One round of the protocol. Returns how long the next can wait, unless there is news.
  Duration poll();
  /// All that the application may be waiting for.
  [[nodiscard]] auto standing() const;
  /// Whether the round is put off, as the heap has just run dry.
  bool awaits_memory();
  /// For a step of the member's. If that runs out of memory, the generation is revoked.
  template <typename Step>
  bool survives(Step step);
  void publish_confirmed_step();
  [[nodiscard]] bool is_current(const View& view) const;
  [[nodiscard]] bool has_ended() const { return stopping_ || member_.outcome() != Ending::running; }
  [[nodiscard]] Result<> check_budget(const View& view, std::size_t length);
  [[nodiscard]] tl::unexpected<Error> revoked(const View& view) const;
  [[nodiscard]] tl::unexpected<Error> ended() const;

  // driver_disk.cpp
  Result<> start_keeper();
  /// Gives the attempt its crew, and what it is to start from. It may revoke or end the team.
  Result<> join_crew(Attempt& attempt, Lock& lock);
  void dismiss_crew();
  Result<> save_to_disk(Attempt& attempt, Label label, ConstBytes state, Lock& lock);
  /// Passes news between the protocol and the keeper.
  void tend_disk();
  /// Waits until the last save is on disk, or can't get there.
  void await_disk(const View& view, Instant deadline, Lock& lock);
  void await_last_write(Attempt& attempt);
  void hurry_disk();
  [[nodiscard]] bool is_done_with(std::uint64_t step) const;
  /// For each save, and each second that it waits.
  void watch_disk(Lock& lock);
  void make_use_of_grace(bool is_handled);
  [[nodiscard]] std::optional<std::uint64_t> start_of_view() const;
  [[nodiscard]] bool is_writing() const {
    return unwritten_step_ != 0 && crew_->failures == known_failures_;
  }

  rank::ForkGuard fork_guard_;
  std::mutex mutex_;
  std::condition_variable progress_;  ///< For the application.
  QuietThread thread_;
  Rank self_;
  JobHost host_;
  rank::Doze doze_{host_.job().world()};
  Member member_;
  Reporter reporter_;
  bool stopping_ = false;
  std::uint32_t last_given_ = 0;  ///< The number of the last view that the application got.
  std::shared_ptr<std::atomic<std::uint64_t>> confirmed_step_;  ///< In that view.

  Storage storage_;
  Duration patience_;
  std::shared_ptr<disk::Keeper> keeper_;
  std::shared_ptr<disk::Crew> crew_;         ///< From the start of that view's work until its end.
  std::optional<std::uint64_t> first_step_;  ///< Of that view, once it has been read.
  SharedShard
      staged_;  ///< The one copy of a save that goes only to disk. The lock doesn't guard it.
  std::uint64_t saved_step_ = 0;
  std::uint64_t offered_step_ = 0;
  std::uint64_t unwritten_step_ = 0;  ///< A save that the protocol learns of once it is on disk.
  std::uint64_t known_failures_ = 0;
  std::uint64_t safe_step_ = 0;  ///< As the last crew has left it.
  bool has_used_folder_ = false;
  Duration grace_{};
  bool is_in_grace_ = false;
  disk::Reprieve reprieve_;

  /// The protocol's clock leaves out long pauses of this process, which are nobody else's silence.
  Instant now_;
  Instant polled_at_ = Clock::now();
  std::optional<Instant> short_of_memory_since_;
};

}  // namespace orrery::team
