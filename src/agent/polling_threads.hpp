// The threads that run the engine on cores which waiting ranks lend: one on each core of a machine
// that has no spare one. ipc/lending.hpp has the rank's side of the bargain.
//
// One of them at a time has the claim, and is the leader. It looks for work without the engine
// lock, and takes that for each round, so it holds nobody up if it loses its core while it polls in
// vain. While lanes are busy, the threads of the other waiting cores are followers, which move
// slices. The leader does that too if no follower is free, and then opens the claim.
//
// When its rank wants the core back, the leader passes the claim to another waiting core. If there
// is none, the lock stays down until a rank waits again, or a control thread finds it overdue.
#pragma once

#include <deque>
#include <functional>
#include <thread>

#include "agent/engine_lock.hpp"
#include "agent/lenders.hpp"
#include "ipc/cores.hpp"
#include "net/bulk/copy_workers.hpp"
#include "os/poller.hpp"

namespace orrery::agent {

class PollingThreads {
 public:
  /// How long the engine lock may lie after one of these threads has put it down.
  static constexpr Duration patience = 400us;
  /// After this much polling with no operation, cores are not wanted until there is one again.
  static constexpr Duration longest_vain_polling = 2ms;

  struct RoundEnd {
    Instant next_due;  ///< When another round is needed, though nothing comes.
    bool had_operations = false;
    bool is_unfinished = false;          ///< Something is left that must not wait for a timer.
    bool is_for_control_thread = false;  ///< The engine has been reserved for one.
  };
  struct Duties {
    /// Whether there is work that neither a ring nor a descriptor shows. Called without the lock.
    std::function<bool()> has_results;
    /// Runs the engine once. A round that `is_last` holds nothing back for the next. It returns
    /// nothing if another thread has taken the lock.
    std::function<std::optional<RoundEnd>(std::span<const epoll_event>, bool is_last)> round;
    /// Has whoever runs the engine make another round. Called without the lock.
    std::function<void()> ring;
  };

  PollingThreads(ipc::Cores& cores, Lenders& lenders, EngineLock& lock, const os::Poller& poller,
                 net::CopyWorkers& workers, Duties duties);
  ~PollingThreads();

  /// Starts as many as the system allows. A core that has none is never lent.
  void start();
  /// For good. They leave the lock to a control thread.
  void stop() { stopping_ = true; }

  /// Slices are moving, or soon will be. Any thread may say so.
  void note_busy_lanes(Instant now);

  /// For a few milliseconds the threads only follow, and leave the engine to a control thread.
  void reserve_engine(Instant now);

  // For the control thread.

  /// It has taken the lock.
  void note_takeover() {
    next_due_.store(with_control_thread, std::memory_order_relaxed);
    board_.is_unfinished.store(false, std::memory_order_relaxed);
  }
  /// It has served an operation, so cores are wanted.
  void note_traffic(Instant now);
  /// Whether one of the threads is waiting for the lock.
  [[nodiscard]] bool want_lock(Instant now) const;

 private:
  /// As `next_due_`, it says that none of the threads has had the lock since a control thread.
  static constexpr Instant with_control_thread{};

  struct alignas(cache_line_bytes) Thread {
    ipc::Cores::Index index = 0;
    unsigned core = 0;
    std::atomic<bool> is_invited = false;  ///< It has been woken to poll for a rank that sleeps.
    std::atomic<bool> is_watching = false;
    Lenders::View lenders;
    Duration backoff{};
    std::jthread handle;
  };
  /// What a thread keeps from one look for work to the next.
  struct Progress {
    Instant busy_at;
    Instant follows_until;  ///< If it gets neither the claim nor a turn.
    Instant lanes_due_at;
    bool has_polled_sockets = true;
    bool has_worked = false;
  };
  enum class Found : std::uint8_t { nothing, lock_held, chores, operations };

  void run(Thread& self);
  void stay_ready(Thread& self);
  bool take_loan(Thread& self, const Loan& loan);
  void give_up_claim(Thread& self, const Loan& loan, bool is_contended);
  bool claim(Thread& self, Instant now);
  void prolong_ringing(Instant now);
  bool work_briefly(Thread& self, const Loan& loan, Progress& progress, Instant now);
  bool poll(Thread& self, const Loan& loan, Progress& progress, Instant now);
  Found look_for_work(Thread& self, Progress& progress, Instant now);
  Found make_round(EngineLock::Mark mark, std::span<const epoll_event> events, bool is_last);
  void follow(net::CopyWorkers::Substitute& substitute, Progress& progress, Instant now) const;
  void take_turn(Thread& self, net::CopyWorkers::Substitute& substitute);
  void start_watching(Thread& self);
  void stop_watching(Thread& self);
  [[nodiscard]] bool has_claim(const Thread& self) const;
  void name_claimant(const Thread& next, Instant now);
  void open_claim();
  bool note_absence(Thread& self, Duration absence, Instant now);
  bool pass_claim(const Lenders::View& lenders, Instant now);
  void call_control_thread();

  ipc::Cores& cores_;
  Lenders& lenders_;
  ipc::LendingBoard& board_;
  EngineLock& lock_;
  const os::Poller& poller_;
  net::CopyWorkers& workers_;
  const Duties duties_;
  /// How many threads poll and are in no turn, so that they would soon make a round that is due.
  alignas(cache_line_bytes) std::atomic<int> watchers_ = 0;
  std::atomic<Instant> next_due_ = with_control_thread;
  std::atomic<Duration> polled_in_vain_{};
  alignas(cache_line_bytes) std::atomic<bool> stopping_ = false;
  std::deque<Thread> threads_;
};

}  // namespace orrery::agent
