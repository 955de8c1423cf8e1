// The threads that move the bytes of large transfers: one for each core that the agent may use.
//
// A lane that is ready waits in one queue, and its next turn goes to the free worker whose core
// costs the ranks least. Workers never wait on sockets themselves. The control thread finds ready
// lanes in its rounds, and so does a worker that has finished a turn.
//
// Copies are bound by memory, so many at once each take longer, and the ranks lose more in all.
// Only a few workers are therefore taken from computing ranks at a time.
//
// Waking a worker costs as much as moving 100 KB. So on a core that a waiting rank has lent, the
// polling thread is a substitute for the worker: it looks for that core's turns, and takes them.
#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "ipc/cores.hpp"
#include "net/bulk/lane.hpp"

namespace orrery::net {

/// Only the control thread and substitutes call in. `work_here` runs without the engine lock.
class CopyWorkers {
  struct Worker;

 public:
  /// Gives the lane with this number one turn, with that scratch memory and number of pieces.
  using Work = std::function<Lane::Turn(std::uint64_t lane, ByteSpan scratch, int pieces)>;

  /// While one is present, the turns of its core go to its thread. It needs no engine lock.
  class Substitute {
   public:
    Substitute(CopyWorkers& workers, ipc::Cores::Index core) : workers_(workers), core_(core) {}
    Substitute(const Substitute&) = delete;
    Substitute& operator=(const Substitute&) = delete;
    ~Substitute() { leave(); }

    /// Makes it present. False while the core's own worker is in a turn.
    bool arrive();
    /// Passes on a turn that it has not begun.
    void leave();
    [[nodiscard]] bool is_present() const { return worker_ != nullptr; }
    /// Hands out the lanes that have become ready, as `dispatch` does.
    void look_for_lanes();
    [[nodiscard]] bool has_turn() const;
    /// Moves one piece, since the rank may want its core back.
    void take_turn();

   private:
    CopyWorkers& workers_;
    const ipc::Cores::Index core_;
    Worker* worker_ = nullptr;
  };

  /// The board's poller reports each ready lane once, until that lane asks for another turn.
  CopyWorkers(ipc::Cores& cores, LaneBoard& board, Work work)
      : cores_(cores), board_(board), work_(std::move(work)) {}
  ~CopyWorkers();

  /// Starts those that are missing, as far as the system allows. False if there is none at all.
  bool start();
  /// Hands the lanes that are ready to the workers that are free, after a `start`.
  void dispatch();
  /// The same for one that no descriptor shows to be ready. It comes first.
  void call(std::uint64_t lane);
  /// Hands out the lanes that wait only for workers which have since turned out to be held up.
  void pass_by_late_workers(Instant now) {
    if (now >= limited_until_.load(std::memory_order_relaxed)) hand_out(nullptr, std::nullopt);
  }

  /// Whether a lane is ready that no worker was free for.
  [[nodiscard]] bool has_backlog() const { return has_backlog_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool are_at_work() const;
  /// Whether there is a backlog, and no worker is at work that would soon come to it.
  [[nodiscard]] bool is_stalled() const;
  /// Moves one piece of at most that size from the backlog, on the calling thread. After a long
  /// pause it does nothing until the next tick, since only the control thread can renew the
  /// licence.
  void work_here(std::size_t piece_bytes);

 private:
  struct alignas(cache_line_bytes) Worker {
    /// A turn is `assigned` to the worker's own thread, or `offered` to its substitute. An offer
    /// becomes `substituted` when that begins it, and is taken back if it doesn't.
    enum State : std::uint32_t { free, assigned, offered, substituted, stopped };

    [[nodiscard]] bool is_at_work() const { return state != free; }
    [[nodiscard]] bool awaits_substitute(Instant now) const {
      return !has_substitute && now < substitute_due_at;
    }

    ipc::Cores::Index core = 0;
    std::uint64_t lane = 0;
    /// A futex. `std::atomic::wait` would yield first, and a worker that has yielded to a computing
    /// rank can't be woken until that has used up its time slice.
    std::atomic<std::uint32_t> state = State::free;
    std::atomic<Instant> assigned_at{};
    bool has_substitute = false;
    Instant substitute_due_at;  ///< One that has left may be back by then.
    std::vector<std::byte> scratch;
    std::jthread thread;
  };

  bool start_another();
  void run(Worker& worker);
  Lane::Turn take_turn(Worker& worker, int pieces);
  void hand_out(Worker* finished, std::optional<std::uint64_t> still_ready);
  void set_free(Worker& worker);
  bool take_back_offer(Worker& worker);
  Instant take_back_old_offers(Instant now);
  void assign(std::unique_lock<AdaptiveMutex> lock, const Worker* awake);
  [[nodiscard]] bool has_enough_at_work(Instant now) const;
  Worker* cheapest_free(const Worker* awake, Instant now);

  ipc::Cores& cores_;
  LaneBoard& board_;
  const Work work_;
  std::atomic<bool> has_backlog_ = false;
  /// If a lane waits though a worker is free: when that is to be decided again.
  std::atomic<Instant> limited_until_ = Instant::max();

  AdaptiveMutex mutex_;              ///< Held in no system call but a thread's start.
  std::deque<std::uint64_t> ready_;  ///< Holds each lane of the poller at most once.
  std::deque<Worker> workers_;
  bool stopping_ = false;
};

}  // namespace orrery::net
