// A lane moves slices in one direction, a step at a time, on whichever thread is free.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <mutex>
#include <vector>

#include "ipc/couriers.hpp"
#include "net/bulk/adaptive_mutex.hpp"
#include "net/bulk/throttle.hpp"
#include "net/listener.hpp"
#include "os/poller.hpp"
#include "os/send_progress.hpp"
#include "wire/layout.hpp"
#include "wire/slices.hpp"

namespace orrery::net {

/// One end of a slice. The core keeps its memory valid until the end is reported or dropped.
struct SliceEnd {
  core::SliceJob job;
  const ipc::RankMemory* memory = nullptr;
  ipc::Couriers* couriers = nullptr;
  /// Counts the lanes that still need the session, although the core may have released it.
  std::atomic<int>* late_users = nullptr;
  bool is_target = false;
  /// Null unless the slice may move with no staging copy: registered, and mapped by the agent.
  std::byte* direct = nullptr;
  Instant looked_at{};

  /// For the lane, as the slice begins. This may wait for the rank, as a copy does.
  void look_for_direct_way() {
    // Lanes only read a source, and so may use its copy in the send pool.
    const ByteView pooled = job.is_constant ? memory->pooled(job.memory) : ByteView{};
    direct = const_cast<std::byte*>(pooled.data());
    if (pooled.empty()) direct = job.registered ? memory->shared(job.memory) : nullptr;
    if (direct != nullptr) looked_at = Clock::now();
  }
  /// For the lane, before each step. A slice may stall for seconds, in which the rank may replace,
  /// move or protect the pages. So `direct` is trusted only for about as long as one copy takes.
  void review_direct_way() {
    if (direct != nullptr && Clock::now() - looked_at > 1ms) look_for_direct_way();
  }

  [[nodiscard]] wire::SourceState read(std::uint64_t offset, ByteSpan into) const {
    if (memory->read(job.memory.address + offset, into)) return wire::SourceState::intact;
    return memory->is_gone() ? wire::SourceState::exiting : wire::SourceState::unreadable;
  }

  /// Whether this much of the slice is worth moving through a thread of the rank.
  [[nodiscard]] bool suits_courier(std::size_t length) const {
    return couriers != nullptr && job.registered && length >= ipc::CourierLine::least_bytes &&
           !wire::is_fine_grained(job.memory.address);
  }
};

/// Whose memory failed a slice, as the target's side sees it.
constexpr Cause slice_outcome(wire::SourceState source, bool written) {
  if (source == wire::SourceState::intact) return written ? Cause::none : Cause::bad_buffer;
  return source == wire::SourceState::exiting ? Cause::peer_died : Cause::message_withdrawn;
}

/// What the lanes share with the control thread. The core's windows bound its tables.
class LaneBoard {
 public:
  void expect(wire::MachineId machine, const SliceEnd& end);
  /// Nothing if that machine is not expected to send that slice.
  std::optional<SliceEnd> claim(wire::MachineId machine, wire::SliceId slice);
  void forget_all(wire::MachineId machine);
  /// Counts bytes that a lane has stored, if the slice is guarded.
  void note_stored(const core::SliceJob& job, std::uint64_t bytes);
  std::uint64_t take_stored_bytes(wire::SliceId slice);

  /// An end is stranded if its lane was closed, or its slice recalled, in a step that may be
  /// waiting for its memory. It stays so until the control thread has taken the event `sent` or
  /// `released`. Only that thread may call these three.
  void strand(const SliceEnd& end) {
    end.is_target ? stranded_targets_.insert(end.job.slice.value)
                  : stranded_sources_.insert(end.job.slice_ack);
  }
  [[nodiscard]] bool still_reads(std::uint64_t slice_ack) const {
    return stranded_sources_.contains(slice_ack);
  }
  [[nodiscard]] bool still_stores(wire::SliceId slice) const {
    return stranded_targets_.contains(slice.value);
  }

  /// The number of `broke` and `lane_damaged` is that of the lane.
  void post(const Event& event);
  [[nodiscard]] bool has_events() const { return has_events_.load(); }
  void take_events(std::vector<Event>& into);
  /// For each of those, just before the engine hears of it.
  void note_delivery(const Event& event);

  [[nodiscard]] bool is_licensed() const { return Clock::now() <= licensed_until.load(); }

  os::Poller poller;  ///< Of the lanes that have work, each to be taken by one thread.
  Descriptor doorbell = os::make_doorbell();
  std::atomic<bool> control_asleep = false;
  /// After a long pause, no lane moves until the control thread has ended the expired links.
  std::atomic<Instant> licensed_until = Instant::max();
  std::atomic<std::uint64_t> staged_bytes = 0;
  std::atomic<bool> is_on_loopback = false;  ///< A slice then arrives all at once.
  /// Whether the latest turn was given to a core on which a rank computes, unless on loopback.
  std::atomic<bool> turns_delay_ranks = false;

 private:
  AdaptiveMutex mutex_;
  absl::flat_hash_map<std::uint16_t, absl::flat_hash_map<std::uint64_t, SliceEnd>> expected_;
  absl::flat_hash_map<std::uint64_t, std::uint64_t> stored_bytes_;  ///< By slice.
  std::vector<Event> events_;
  std::atomic<bool> has_events_ = false;
  absl::flat_hash_set<std::uint64_t> stranded_sources_;
  absl::flat_hash_set<std::uint64_t> stranded_targets_;
};

class Lane {
 public:
  Lane(LaneBoard& board, wire::MachineId machine, std::uint64_t number)
      : board_(board), machine_(machine), number_(number) {}
  virtual ~Lane() = default;

  struct Turn {
    /// If so, the caller must give it another turn. If not, the poller reports it when it needs
    /// one.
    bool still_ready = false;
    Duration rank_cpu_time{};  ///< What the ranks' threads have used for it, on the caller's core.
  };

  /// Moves up to `pieces` pieces the size of `scratch`.
  Turn take_turn(ByteSpan scratch, int pieces);
  /// Before the first turn, if the lane is to pass through an emulated port.
  void throttle(Port& port) { throttle_.emplace(port); }
  /// The lane touches no memory afterwards, except that a turn in progress ends its step. The
  /// ends of its slice are stranded until then.
  void close();

  [[nodiscard]] std::uint64_t number() const { return number_; }
  [[nodiscard]] wire::MachineId machine() const { return machine_; }
  /// How many it has begun.
  [[nodiscard]] std::uint64_t steps() const { return steps_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool is_closed() const { return closed_; }
  /// For the control thread, while the lane is open.
  [[nodiscard]] const Descriptor& file() const { return file_; }
  /// The same. It rises whenever something of a slice arrives.
  [[nodiscard]] virtual std::uint64_t received() const { return os::Flow::of(file_).received; }
  virtual void add_to(os::SendProgress& progress) const { progress.add(file_); }

  std::size_t card = 0;  ///< By which a sending lane leaves this machine.

 protected:
  enum class Step : std::uint8_t { moved, waits, broke };

  /// A rank's own thread moves this many times a staged piece in about the same time.
  static constexpr std::size_t pieces_per_errand = 4;

  virtual Step step(ByteSpan scratch) = 0;
  virtual void end_turn() = 0;
  /// Ends all that could touch memory between steps. It comes before any end is given up.
  virtual void hang_up() { file_ = {}; }
  void request_turn(std::uint32_t events) { request_turn(file_, events); }
  void request_turn(const Descriptor& file, std::uint32_t events) {
    board_.poller.watch(file, events | EPOLLONESHOT, {os::Source::lane, number_});
  }

  /// Whether fewer turns are worth a later end. An emulated port would begin to count only then.
  [[nodiscard]] bool saves_turns() const { return !throttle_ && board_.turns_delay_ranks; }
  /// Returns when an emulated port will have carried the bytes that this step has moved.
  Instant book(std::size_t bytes) {
    booked_bytes_ += bytes;
    return throttle_ ? throttle_->book(bytes) : Instant{};
  }

  /// Books what a rank's own thread has helped to move, and says how the step ended.
  Step book(const ipc::CourierLine::Moved& moved);

  /// Comes before a slice's memory is touched. False if the lane has been closed, or the slice
  /// recalled.
  bool begin_use(const SliceEnd& end);
  /// The expected end, which is then in use. Nothing if there is none, or the lane has been closed.
  std::optional<SliceEnd> claim(wire::SliceId slice);
  /// Says which of the ends in use the lane may wait for from now on: one, or both if null. Only
  /// those are stranded if it is left behind. False as for `begin_use`.
  bool turn_to(const SliceEnd* end);
  /// Leaves the slice under way behind, if `is_meant` says so while that can't end. Its source
  /// is reported as sent once the lane can't be waiting for it.
  bool recall_if(absl::FunctionRef<bool()> is_meant);
  /// Comes before the end of a slice is reported. False if it has been recalled or the lane closed.
  /// It must not be reported as sent then.
  bool end_use();

  LaneBoard& board_;
  const wire::MachineId machine_;
  Descriptor file_;
  std::uint32_t seed_ = 0;  ///< For the seals, if the file is a connection.

 private:
  Turn move(ByteSpan scratch, int pieces);
  [[nodiscard]] bool may_wait_for(const SliceEnd& end) const {
    return !turned_to_target_ || *turned_to_target_ == end.is_target;
  }
  void strand_ends();
  void release_ends();
  void report_release(const SliceEnd& end);

  const std::uint64_t number_;
  std::optional<Throttle> throttle_;
  AdaptiveMutex turn_;
  std::atomic<std::uint64_t> steps_ = 0;
  std::size_t booked_bytes_ = 0;  ///< In this step.
  Duration rank_cpu_time_{};      ///< In this turn.

  AdaptiveMutex use_;  ///< Guards the rest. Never held during a step.
  std::atomic<bool> closed_ = false;
  bool in_turn_ = false;
  bool recalled_ = false;
  bool strands_ = false;
  std::vector<SliceEnd> in_use_;  ///< The ends of the slice under way.
  std::optional<bool> turned_to_target_;
};

/// A lane that is given its slices by the control thread.
class SourceLane : public Lane {
 public:
  using Lane::Lane;

  /// The descriptor must poll as writable whenever the lane can move.
  void start(Descriptor file, std::uint32_t seed);
  void push(const SliceEnd& source);
  [[nodiscard]] std::uint64_t backlog_bytes() const {
    return backlog_bytes_.load(std::memory_order_relaxed);
  }

  /// Marks the lane as stuck until the slice under way has ended, and returns that slice. Nothing
  /// if there is none, or it was marked already.
  std::optional<wire::SliceId> mark_stuck();
  [[nodiscard]] bool is_stuck() const { return stuck_slice_ != 0 && stuck_slice_ == slice_; }
  /// If that slice is under way, it is never reported as landed. The lane ends its step, and the
  /// ends that this may wait for are stranded until then.
  bool recall(wire::SliceId slice);
  /// Gives up the slices that it has not begun.
  std::deque<SliceEnd> take_waiting();

 protected:
  /// The slice under way, or else the next. Null if there is none.
  SliceEnd* current();
  /// False if it has been recalled.
  bool finish_current();
  void end_turn() override;
  /// Asks for the next turn of a lane that has slices left.
  virtual void await_room() { request_turn(EPOLLOUT); }

 private:
  std::optional<SliceEnd> current_;
  std::atomic<std::uint64_t> slice_ = 0;  ///< The number of that one, or 0.
  std::uint64_t stuck_slice_ = 0;         ///< For the control thread alone.
  AdaptiveMutex mutex_;
  std::deque<SliceEnd> waiting_;
  bool has_turn_ = true;  ///< Or can't take one yet.
  std::atomic<std::uint64_t> backlog_bytes_ = 0;
};

}  // namespace orrery::net
