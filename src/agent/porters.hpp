// Threads that make the control thread's calls on a rank's ordinary memory.
//
// Such a call can take any time, and nothing interrupts it: a page may be slow to come in, the rank
// may hold the lock on its address space, or it may die and leave that to be freed by the caller.
// So a porter makes it, on the control thread's core, and is left behind if it takes long.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "base/time.hpp"

namespace orrery::agent {

/// Only the control thread calls in. Its destructor waits for those that were left behind.
class Porters {
 public:
  /// If this many have been left behind, or the system refuses a thread, the caller does the job.
  static constexpr std::size_t porter_limit = 1024;

  /// The control thread looks at a porter each millisecond, and so waits that long in any case.
  struct Patience {
    int looks = 0;           ///< For one job. A porter may only be waiting for the core.
    int looks_at_sleep = 0;  ///< For all jobs between two calls of `renew`.
  };
  /// A small job computes for long only in a page fault, such as the first touch of a huge page.
  /// That counts as sleep.
  enum class Size : std::uint8_t { small, any };

  explicit Porters(Patience patience) : patience_(patience) {}

  /// Starts porters until there are that many, if the system allows. Later it may not.
  void hire(std::size_t count);
  /// Whether all have been left behind, and no other is to be had.
  bool are_all_stuck() { return find_free() == nullptr && !porters_.empty(); }
  /// False if the job is still under way. It is left at once if `is_hopeless`.
  bool run(std::function<void()> job, absl::FunctionRef<bool()> is_hopeless, Size size = Size::any);
  void renew() { sleep_seen_ = 0; }

 private:
  class Porter {
   public:
    Porter() = default;
    ~Porter();

    void start(std::function<void()> job);
    /// False if the job has not ended in that time.
    bool await(Duration patience);
    [[nodiscard]] bool is_free() const { return state_ == State::free; }
    [[nodiscard]] bool is_asleep() const;
    Duration cpu_time();

   private:
    enum class State : std::uint32_t { free, working, awaited, stopped };

    void run();

    std::function<void()> job_;
    std::atomic<State> state_ = State::free;
    std::atomic<pid_t> id_ = 0;
    int core_ = -1;
    std::jthread thread_{[this] { run(); }};
  };

  Porter* find_free();
  Porter* hire_one();

  const Patience patience_;
  int sleep_seen_ = 0;
  std::vector<std::unique_ptr<Porter>> porters_;
};

}  // namespace orrery::agent
