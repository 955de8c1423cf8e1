// The memory that one endpoint shares with its agent. All zeroes is its initial state.
#pragma once

#include <array>
#include <atomic>

#include "base/error_deadline.hpp"
#include "base/silence.hpp"
#include "ipc/affinity.hpp"
#include "ipc/core_set.hpp"
#include "ipc/fuse.hpp"
#include "ipc/lending.hpp"
#include "ipc/pace_page.hpp"
#include "ipc/pager_line.hpp"
#include "ipc/ring.hpp"
#include "ipc/status_page.hpp"
#include "ipc/user_time.hpp"
#include "ipc/wait_account.hpp"
#include "wire/rank_protocol.hpp"

namespace orrery::ipc {

/// Each side writes the time to its pulse at least this often.
inline constexpr TimeLimit pulse_interval = at_most(250ms);

inline constexpr std::size_t courier_limit = 8;

/// One system call that the agent asks of a rank's courier, and a checksum of what that has moved.
/// `asked` and `answered` count them, and each side sleeps on the other's count.
struct alignas(2 * cache_line_bytes) Errand {
  /// The last three are for a packed address, and are not system calls. `prepare` only makes the
  /// bounce buffer, `pack` fills that from the address, and `unpack` does the reverse.
  enum class Kind : std::uint32_t { lend, take, prepare, pack, unpack };
  /// The result from just before the call until just after it. No call returns this.
  static constexpr std::int64_t under_way = -2;
  /// It has the form of an iovec.
  struct Block {
    std::atomic<std::uint64_t> address;
    std::atomic<std::uint64_t> length;
  };

  /// For the agent. A call or a sum that has yet to begin then touches nothing.
  void disarm() {
    length.store(0);
    blocks.front().address.store(0);
  }

  std::atomic<std::int32_t> thread;  ///< The courier's id, once it runs.
  std::atomic<std::uint32_t> asked;
  std::atomic<std::uint32_t> answered;
  std::atomic<Kind> kind;
  /// These two are the call's iovec, so a length of 0 disarms a call or a sum that has yet to
  /// begin.
  std::atomic<std::uint64_t> address;
  std::atomic<std::uint64_t> length;
  std::atomic<std::int64_t> result;
  /// A RunningSum, which the courier extends to the end of what it has moved. None if `sum_end` is
  /// 0.
  std::atomic<std::uint32_t> sum;
  std::atomic<std::uint64_t> sum_end;
  std::atomic<Duration> cpu_time;            ///< What the thread has used since its last answer.
  std::atomic<std::uint64_t> bounce_buffer;  ///< Its address in the rank, or 0.
  /// The iovecs of a call on a packed address, which the courier lists. The kernel reads them only
  /// within the call, and stops at the first that faults.
  std::array<Block, 258> blocks;
};

/// What the agent is doing, which tells a rank when to ring its doorbell.
enum class AgentState : std::uint32_t {
  awake,     ///< The agent will find a command by itself, so the rank never rings.
  asleep,    ///< The rank rings after any command.
  batching,  ///< Commands are gathering on a timer, so the rank rings only when it begins to wait.
};

struct Channel {
  template <typename Number>
  struct alignas(2 * cache_line_bytes) Word : std::atomic<Number> {};

  /// To sleep, a side sets its word, fences, and looks at its ring once more. After writing
  /// records, the other fences, and if it finds the word set, clears it and wakes the sleeper:
  /// the agent by its doorbell, and the rank's threads by a futex on the word.
  Word<AgentState> agent_state;
  Word<std::uint32_t> rank_asleep;

  /// The cores on which a thread of the rank waits in the library. The agent works there first.
  alignas(2 * cache_line_bytes) SharedCoreSet waiting_cores;
  Loans loans;
  Word<Instant> tests_until;  ///< See `note_test`.
  /// How long the rank's threads have waited in the library. A wait is added when it ends.
  Word<Duration> waited;
  Affinity affinity;

  /// Set by whoever calls the rank's progress thread, which sleeps on it and clears it.
  Word<std::uint32_t> progress_wanted;
  /// Not 0 while the rank has an unfinished task, whose next step any completion may allow.
  Word<std::uint32_t> has_tasks;
  /// Not 0 only while a thread waits in the library. Whoever clears it fences, and looks at the
  /// ring once more. So a writer that finds it set after its own fence need call no other thread.
  Word<std::uint32_t> is_waiting;
  /// The application sets it when it looks at the ring, and the agent clears it after urgent
  /// records.
  Word<std::uint32_t> has_looked;
  /// Not 0 while the agent has reports that the ring has no room for. The rank then rings as it
  /// reads, and takes no empty ring for proof that a message has not come.
  Word<std::uint32_t> reports_wait;
  /// Not 0 while the rank has no memory to read its reports.
  Word<std::uint32_t> wants_previews;

  Word<std::uint64_t> agent_pulse;
  Word<std::uint64_t> rank_pulse;
  /// The sends that the rank has dropped, and whose envelopes still wait. Written at each tick.
  Word<std::uint32_t> dropped_sends;

  std::array<Errand, courier_limit> errands;
  PageRequest page_request;

  WaitAccount waits;

  Fuses rank_death;  ///< For the DeathMark of the rank's watchdog.

  alignas(2 * cache_line_bytes) wire::MatcherStatus matcher;
  alignas(2 * cache_line_bytes) StatusPage status;
  alignas(2 * cache_line_bytes) PacePage pace;
  alignas(2 * cache_line_bytes) wire::KeptSendsByPlace kept_sends;

  Ring commands;
  Ring reports;
  Ring previews;  ///< See wire::Preview. Its pages are untouched until one is wanted.

  /// For a failed test whose thread is likely to make another soon.
  void note_test(Instant now) {
    if (tests_until.load(std::memory_order_relaxed) < now + 50us)
      tests_until.store(now + 100us, std::memory_order_relaxed);
  }
  /// Such a thread counts too.
  [[nodiscard]] bool has_waiter() const {
    CoreSet cores;
    waiting_cores.add_to(cores);
    return is_waiting.load(std::memory_order_relaxed) != 0 || cores.any() ||
           Clock::now() < tests_until.load(std::memory_order_relaxed);
  }
  /// Two threads may race here and lose a wait, which is cheaper than a locked addition for each.
  void add_wait(Duration time) {
    waited.store(waited.load(std::memory_order_relaxed) + time, std::memory_order_relaxed);
  }
  /// Has the rank take its reports in, though its application may be making no call.
  void call_progress_thread();
};

static_assert(sizeof(wire::Arrival) + wire::payload_limit <= Ring::record_limit);

inline void heartbeat(std::atomic<std::uint64_t>& pulse, Instant now) {
  pulse.store(static_cast<std::uint64_t>(now.time_since_epoch().count()),
              std::memory_order_relaxed);
}

/// Feels the other side's pulse, which it trusts only to change.
class PulseWatch {
 public:
  /// The thread that beats may wait for a core behind thousands of its own process. So if that
  /// `process` is given, and the pulse is late, its computing is a sign of life too.
  explicit PulseWatch(Duration interval, pid_t process = 0)
      : silence_(interval), user_time_(process), process_(process) {}

  /// After a pause of the watcher's own, the other side has little time to show that it has woken
  /// too. So if the `thread` that beats is given, its waiting for a core then is a sign, once.
  const Silence& feel(const std::atomic<std::uint64_t>& pulse, Instant now, pid_t thread = 0);
  void leave_out(Duration suspension) { felt_at_ += suspension; }

 private:
  [[nodiscard]] bool is_waking(pid_t thread) const;

  Silence silence_;
  UserTime user_time_;
  pid_t process_;
  bool awaits_waking_ = false;  ///< There has been no recent sign since such a pause.
  std::uint64_t last_pulse_ = 0;
  Instant felt_at_ = Clock::now();
  Instant changed_at_ = felt_at_;
};

/// Sleeps while `word` holds `value`, until woken or for `timeout`. Works across processes.
void sleep_on(std::atomic<std::uint32_t>& word, std::uint32_t value, Duration timeout);
void wake_on(const std::atomic<std::uint32_t>& word, int sleepers);
void wake_all_on(const std::atomic<std::uint32_t>& word);

/// The bit of `rank_asleep` which says that a thread sleeps in the kernel. Without it, threads have
/// only lent their cores, and clearing the word brings them back.
inline constexpr std::uint32_t in_futex = 1;
/// Gives the word a value that only this sleep has, and returns that.
inline std::uint32_t begin_sleep(std::atomic<std::uint32_t>& asleep, std::uint32_t serial) {
  const std::uint32_t own = (2 * serial + 1) << 1;
  std::uint32_t seen = asleep.load();
  while (!asleep.compare_exchange_weak(seen, own | (seen & in_futex))) continue;
  return own | (seen & in_futex);
}
/// For whoever has given a rank something to do, after a fence.
inline void wake_rank(std::atomic<std::uint32_t>& asleep) {
  if (asleep.load() != 0 && (asleep.exchange(0) & in_futex) != 0) wake_all_on(asleep);
}

}  // namespace orrery::ipc
