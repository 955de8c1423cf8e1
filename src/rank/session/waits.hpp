// How the application's threads wait in a session: each spins, lends its core, and then sleeps.
#pragma once

#include <functional>

#include "rank/api/deadline.hpp"
#include "rank/session/attachment.hpp"
#include "rank/session/core_loan.hpp"
#include "rank/session/progress_engine.hpp"
#include "rank/session/test_policy.hpp"
#include "rank/session/wait_meter.hpp"
#include "rank/session/wait_tracer.hpp"

namespace orrery::rank {

/// Any thread may call it, without the session's lock.
class Waits : SessionParts {
 public:
  Waits(const SessionParts& parts, const ChannelView& view, const Descriptor& work_bell,
        ProgressEngine& progress)
      : SessionParts(parts),
        board_(view.lending_board()),
        command_flag_(view.command_flag()),
        work_bell_(work_bell),
        progress_(progress) {}

  /// Makes progress until `condition`, which may read only what is atomic. Returns whether it held.
  /// One that depends on more than this session is looked at again at least every `nap`.
  template <typename Condition>
  bool wait_until(const Condition& condition, const Deadline& deadline, Duration nap) {
    const auto holds = [&] {
      if (condition() || (progress_.poll(), condition())) return true;
      return reports_.sockets().is_in_use() && progress_.poll_sockets(deadline.immediate()) &&
             condition();
    };
    if (!progress_.has_burst_ended() && !(deadline.immediate() && condition()))
      progress_.end_burst(deadline.immediate() && test_policy.overlaps());
    if (deadline.immediate()) return test(std::cref(holds));
    // A run of waits that all end within the quick looks must not pass for compute.
    if (test_policy.has_tested()) test_policy.note_wait(Clock::now(), Clock::now());
    const Instant traced_since = wait_tracer_.begin_wait();
    // A neighbour's answer takes less time than telling the agent of the wait would add to it.
    // But the progress thread must know at once that a collective is looked after.
    const bool is_quick = reports_.expects_neighbour() && tasks_.awaited() == Task::Awaited{};
    for (int looks = is_quick ? quick_looks : 1; looks > 0; --looks) {
      if (holds()) return wait_tracer_.end_wait(traced_since, true);
      spin_pause();
    }
    begin_waiting();
    wait_meter_.begin();
    const bool has_held = spin_then_sleep(std::cref(holds), deadline, nap);
    wait_meter_.end(has_held);
    end_waiting();
    return wait_tracer_.end_wait(traced_since, has_held);
  }
  /// Sleeps once, unless `holds`. It is no wait of the application's, for a trace or for the agent.
  void doze(const std::function<bool()>& holds, Duration nap) { sleep_unless(holds, nap, false); }
  /// For a post that waits a moment for its receiver, which may need the agent for that.
  void pause();
  [[nodiscard]] bool has_waiting_thread() const { return waiting_threads_.load() != 0; }

  [[nodiscard]] wire::CoreLayout layout() const { return layout_; }
  void set_layout(wire::CoreLayout layout) { layout_ = layout; }
  void mark_step() { wait_tracer_.mark_step(); }

 private:
  /// They take about 2 us.
  static constexpr int quick_looks = 64;

  void begin_waiting() {
    waiting_threads_.fetch_add(1, std::memory_order_relaxed);
    channel_.is_waiting.store(1, std::memory_order_relaxed);
  }
  /// A race may clear the word while a thread waits, which costs only a needless call.
  void end_waiting() {
    if (waiting_threads_.fetch_sub(1) != 1) return;
    channel_.is_waiting.store(0, std::memory_order_relaxed);
    std::atomic_thread_fence(std::memory_order_seq_cst);
    // The agent has left all that it wrote until now to the waiting threads.
    progress_.poll();
  }
  bool spin_then_sleep(const std::function<bool()>& holds, const Deadline& deadline, Duration nap);
  bool test(const std::function<bool()>& holds);
  /// Returns whether the thread has left its core.
  bool follow_miss(const std::function<bool()>& holds, Instant now);
  /// Runs the engine on the calling thread's core, if it has work and nobody else does that.
  bool serve_agent(Instant now);
  bool give_way(const std::function<bool()>& holds, Instant now);
  bool has_bell_rung(Instant now);
  /// Whether the end of a wait is likely to come past the agent, where only this thread can see it.
  [[nodiscard]] bool watches_short_cut() const;
  bool keeps_shared_core(Duration waited);
  bool has_unread_commands();
  void end_batching();
  void sleep_unless(const std::function<bool()>& holds, Duration nap, bool may_yield);

  const ipc::LendingBoard& board_;
  const ipc::CommandFlag& command_flag_;
  const Descriptor& work_bell_;  ///< The present agent's, under the lock.
  ProgressEngine& progress_;
  std::atomic<wire::CoreLayout> layout_{};
  WaitTracer wait_tracer_{*this};
  WaitMeter wait_meter_{channel_.waits};

  alignas(cache_line_bytes) std::atomic<std::uint32_t> waiting_threads_ = 0;
  std::atomic<Instant> next_look_at_bell_;
  std::uint32_t sleep_ticket_ = 0;  ///< Under the lock.
};

}  // namespace orrery::rank
