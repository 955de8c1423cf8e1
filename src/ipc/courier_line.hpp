// Moves bulk bytes between a socket and a rank's ordinary memory without staging them.
//
// Only a thread of the rank can hand its pages to the kernel, or have the kernel copy into them.
// So a rank keeps a courier: a thread that does one such system call when asked, on the core of
// the mover that asks, which waits meanwhile. Pages pass between the two through pipes:
//
//   sending:    rank's pages --vmsplice--> pipe --splice--> socket      no copy
//   receiving:  socket --splice--> pipe --read--> rank's pages          one copy
//
// The rank never holds the socket, and what is in the pipe is the only truth. If a courier is slow
// or stopped, the mover empties the pipe itself, after which the late call can touch nothing.
//
// Only the courier can read those pages without a copy, so it also sums them after its call. No
// empty pipe stops a sum that has begun. The library waits for that instead (CourierBuffers).
//
// The long blocks of a strided buffer go the same way. Short ones are packed and unpacked through
// the courier's bounce buffer, which the agent reads or writes. If it is late, the agent copies the
// same bytes block by block, and the library waits for the courier before it ends the request
// (PackedRequests).
//
// A courier holds its pipe's lock for as long as a page fault lasts, and no signal ends a wait for
// that lock. So the agent never asks for it while a call may be running, not even by exiting.
#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>

#include "ipc/channel.hpp"
#include "ipc/rank_memory.hpp"
#include "ipc/running_sum.hpp"

namespace orrery::ipc {

class CourierLine {
 public:
  static constexpr std::size_t pipe_bytes = mebibyte;
  /// Less is cheaper to copy than to switch threads for.
  static constexpr std::size_t least_bytes = 48 * kibibyte;
  /// The agent takes far longer to copy short blocks itself, so it waits this long for a courier.
  static constexpr Duration packing_patience = 30ms;
  /// Two pipes and a sink, and two more while a pipe is being opened. One of those is later the
  /// courier's state file.
  static constexpr std::size_t descriptors = 5;

  struct Moved {
    std::optional<std::size_t> count;  ///< As from `send_some`.
    bool exhausted = false;            ///< Whether the socket has no more room, or no more bytes.
    bool placed = true;                ///< False if the rank's memory isn't there.
    Duration rank_cpu_time{};          ///< What the ranks' threads have used for this.
  };

  /// Null if there are no descriptors left, or if this process may not splice.
  static std::unique_ptr<CourierLine> open(Errand& errand, pid_t process, const RankMemory& memory);

  /// The pipes to hand to the rank: the one that it writes, and the one that it reads.
  [[nodiscard]] std::array<int, 2> rank_ends() const {
    return {outward_.file.get(), inward_.file.get()};
  }

  /// Is given a pipe that holds the lent pages, and their length. What it leaves there is dropped.
  using PassOn =
      absl::FunctionRef<std::optional<Moved>(const Descriptor& pipe, std::size_t length)>;

  /// Any thread may call these. Nothing if the courier is busy or absent: copy instead. The kernel
  /// reads what was sent until the other end has received it. A `sum` is extended over all that
  /// has been moved and placed, and in sending perhaps further.
  std::optional<Moved> lend(wire::Extent memory, PassOn pass_on, RunningSum* sum = nullptr);
  std::optional<Moved> send(const Descriptor& socket, wire::Extent memory,
                            RunningSum* sum = nullptr);
  std::optional<Moved> receive(const Descriptor& socket, wire::Extent memory,
                               RunningSum* sum = nullptr);

  /// As `RankMemory::Storer`.
  std::optional<ssize_t> store(std::uint64_t address, ByteView bytes);

  /// As `RankMemory::Packer`. Nothing if another thread is using this line.
  std::optional<bool> copy_packed(std::uint64_t address, ByteSpan bytes, Use use);

  /// Whether the agent has stopped waiting for a call that has still not been answered.
  [[nodiscard]] bool is_overdue() const {
    const std::uint64_t abandoned = abandoned_.load(std::memory_order_relaxed);
    return abandoned == errand_.answered.load(std::memory_order_relaxed) + std::uint64_t{1};
  }

  /// Large pipes count against a limit for each user. This gives back those that have not been used
  /// since the last call.
  void trim();

 private:
  struct Pipe {
    bool open();
    bool enlarge();
    void shrink_if_unused();

    /// Both ends in one open file, which the rank shares. The last close of a file takes the lock,
    /// and the agent's is never the last while a courier is in a call.
    Descriptor file;
    std::optional<bool> large;
    bool used = false;
  };

  /// A lock that is only ever tried, perhaps by the thread that holds it.
  struct Claim {
    bool try_lock() { return !held.exchange(true, std::memory_order_acquire); }
    void unlock() { held.store(false, std::memory_order_release); }

    std::atomic<bool> held = false;
  };

  [[nodiscard]] Duration cpu_time() const;

  CourierLine(Errand& errand, pid_t process, const RankMemory& memory)
      : errand_(errand), process_(process), memory_(memory) {}

  bool summon();
  bool bring_here();
  std::optional<std::int64_t> run(Errand::Kind kind, wire::Extent memory, const RunningSum* sum);
  bool take_sum(RunningSum* sum, std::uint64_t end) const;
  void call_off_take();
  bool place_leftover(wire::Extent memory, RunningSum* sum);
  void discard_outward();

  Errand& errand_;
  const pid_t process_;
  const RankMemory& memory_;
  Pipe outward_;
  Pipe inward_;
  Descriptor sink_;
  Descriptor state_file_;  ///< The courier's `stat` in /proc, from before its first errand.

  Claim claim_;
  std::uint32_t asked_ = 0;
  std::atomic<std::uint32_t> abandoned_ = 0;  ///< The last call that took too long.
  int core_ = -1;
  Instant rests_until_;
  bool outward_dirty_ = false;
};

}  // namespace orrery::ipc
