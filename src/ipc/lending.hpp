// What a rank and its agent share so that a waiting rank can lend its core.
//
// Where a rank runs on every core, the agent has a polling thread on each. A thread of the rank
// that has nothing to do marks its core as lent, sets `Channel::rank_asleep` as if to sleep, and
// yields. The polling thread then runs the engine until that word changes. Nothing here is a lock:
// a claim expires, and the agent takes a loan only as a hint.
//
// A thread that has a use for its core, as it tests or watches a short cut, makes only brief loans,
// and only when it knows that the agent has work. The board says what a round has left, the
// CommandFlag what the ranks have written, and the work bell what has come from other machines.
#pragma once

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "ipc/core_set.hpp"

namespace orrery::ipc {

/// The part of a Channel in which its rank says what it lends.
struct alignas(2 * cache_line_bytes) Loans {
  /// When a thread last began to yield for a loan, and when it wants its core back. Both are zero
  /// while none yields. A thread that sleeps has the kernel's timer instead.
  std::atomic<Instant> since;
  std::atomic<Instant> until;
  SharedCoreSet cores;
  SharedCoreSet brief_cores;  ///< Those of them that go back as soon as the agent finds no work.
};

/// One for each agent, which all its ranks can write. It is only a hint, so one that scribbles on
/// it costs the others some time at most.
class CommandFlag {
 public:
  /// Follows a command and its fence.
  void raise() {
    if (!is_raised()) word_.store(1, std::memory_order_relaxed);
  }
  /// Comes before a look at all the rings.
  void lower() {
    if (is_raised()) word_.exchange(0);
  }
  [[nodiscard]] bool is_raised() const { return word_.load(std::memory_order_relaxed) != 0; }

 private:
  std::atomic<std::uint32_t> word_;
};

/// One for each agent. Its ranks can only read it. All zeroes says that no core is wanted.
struct LendingBoard {
  struct alignas(cache_line_bytes) PollingThread {
    enum State : std::uint32_t {
      absent,
      asleep,   ///< On this word, so a lender must wake it.
      ready,    ///< A yield reaches it.
      polling,  ///< It may hold the engine lock, so the rank lets it finish.
    };

    std::atomic<std::uint32_t> state;
    /// Another thread competes for the core. Until then nobody polls there, and a lender sleeps.
    std::atomic<Instant> contended_until;
  };

  /// Whether a thread that waits on this core should lend it now.
  [[nodiscard]] bool wants(unsigned core, Instant now) const {
    return (is_open_to(core, now) || has_busy_lanes(now)) && can_borrow(core);
  }
  /// Whether a brief loan of this core would run the engine now.
  [[nodiscard]] bool would_lead_on(unsigned core, Instant now) const {
    return is_open_to(core, now) && can_borrow(core) && !is_contended(core, now);
  }
  [[nodiscard]] bool can_borrow(unsigned core) const {
    if (!has_traffic.load(std::memory_order_relaxed)) return false;
    const std::uint32_t state = on(core).state.load(std::memory_order_relaxed);
    return state == PollingThread::asleep || state == PollingThread::ready;
  }
  [[nodiscard]] bool is_open_to(unsigned core, Instant now) const {
    return claimant.load(std::memory_order_relaxed) == core ||
           now >= claim_ends_at.load(std::memory_order_relaxed);
  }
  [[nodiscard]] bool has_busy_lanes(Instant now) const {
    return now < lanes_busy_until.load(std::memory_order_relaxed);
  }
  [[nodiscard]] bool is_ready_on(unsigned core) const {
    return on(core).state.load(std::memory_order_relaxed) == PollingThread::ready;
  }
  [[nodiscard]] bool is_contended(unsigned core, Instant now) const {
    return now < on(core).contended_until.load(std::memory_order_relaxed);
  }
  [[nodiscard]] const PollingThread& on(unsigned core) const {
    return threads[core % threads.size()];
  }

  /// How many steps nicer than the agent the ranks are to be. The time slices here count on it.
  std::atomic<int> rank_niceness;
  /// False once polling has been in vain for a while.
  std::atomic<bool> has_traffic;
  /// The last round has left something that must not wait for a timer.
  std::atomic<bool> is_unfinished;
  /// Until then the work bell is worth a look. Later the control thread sleeps on the sockets.
  std::atomic<Instant> rings_until;
  /// The one core that runs the engine, or has been asked to.
  std::atomic<unsigned> claimant;
  std::atomic<Instant> claim_ends_at;
  /// Until then the other cores are wanted too, to move slices.
  std::atomic<Instant> lanes_busy_until;
  std::array<PollingThread, CPU_SETSIZE> threads;  ///< By the kernel's number for the core.
};

}  // namespace orrery::ipc
