// The thread that writes a slot's checkpoints, so that neither the steps nor the protocol ever wait
// for the disk. It writes the newest that it has been offered, and skips those that came meanwhile.
#pragma once

#include <condition_variable>

#include "base/quiet_thread.hpp"
#include "team/disk/crew.hpp"

namespace orrery::team::disk {

class Keeper : public std::enable_shared_from_this<Keeper> {
 public:
  /// One slot's part of a checkpoint. Each slot of a crew is offered the same steps.
  struct Offer {
    std::shared_ptr<Crew> crew;
    std::uint64_t step = 0;
    std::uint32_t shard_count = 0;
    Shards shards;
  };

  /// The thread calls `on_news` after it has changed a crew.
  Keeper(std::filesystem::path path, std::uint64_t job, Duration patience,
         std::function<void()> on_news)
      : folder_(std::move(path), job), patience_(patience), on_news_(std::move(on_news)) {}

  Outcome<> start();
  /// A thread that the disk holds up is left behind, and ends by itself.
  void stop();

  /// As `Crew::resume`, on the calling thread.
  Tried<Shards> resume(const std::shared_ptr<Crew>& crew, bool has_used_folder);
  /// Replaces the last offer.
  void offer(Offer offer);
  /// Ends the pause that follows a failure.
  void hurry();
  /// Says so if the folder has taken longer than the patience, and next after twice as long.
  void note_delay(const Crew& crew);
  /// For when the wait for the disk ends.
  void note_unwritten(std::uint64_t step, std::uint64_t safe_step) const;

 private:
  using Lock = std::unique_lock<std::mutex>;

  void run(Lock& lock);
  /// Returns whether the offer needs a further turn.
  bool take_turn(const Offer& offer);
  Tried<> write(const Offer& offer);

  Folder folder_;
  Duration patience_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::function<void()> on_news_;
  QuietThread thread_;
  std::shared_ptr<Keeper> self_;  ///< While the thread runs.
  Offer offer_;
  std::shared_ptr<Crew> resuming_;
  bool is_due_ = false;
  bool stopping_ = false;
  Instant paused_until_;
  std::atomic<Instant> turn_began_at_ = Instant::max();
  std::atomic<int> delays_noted_ = 0;
  bool is_failing_ = false;  ///< So that only a change is told.
};

}  // namespace orrery::team::disk
