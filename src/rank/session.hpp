// All that stands behind one Endpoint: its requests, its matcher, and its queues to the agent.
//
// One lock guards it, and is never held while waiting. Whichever thread holds it runs the engine:
// one of the application's, or the progress thread. What a waiting thread looks at is atomic, so
// waiting and testing take the lock only when there is something to do.
#pragma once

#include <functional>
#include <list>
#include <mutex>

#include "base/invariant.hpp"
#include "core/rank_engine.hpp"
#include "rank/attachment.hpp"
#include "rank/bounce_buffers.hpp"
#include "rank/coarse_clock.hpp"
#include "rank/command_queue.hpp"
#include "rank/copy_budget.hpp"
#include "rank/copy_pool.hpp"
#include "rank/deadline.hpp"
#include "rank/incoming_rings.hpp"
#include "rank/keeper.hpp"
#include "rank/key_words.hpp"
#include "rank/local_regions.hpp"
#include "rank/peer_log.hpp"
#include "rank/progress_thread.hpp"
#include "rank/request_table.hpp"
#include "rank/spin_lock.hpp"
#include "wire/reports.hpp"

namespace orrery::rank {

inline wire::Extent extent_of(ByteView bytes) {
  return {reinterpret_cast<std::uintptr_t>(bytes.data()), bytes.size()};
}

/// What the library remembers of a command. `peer` is a rank of `members`, or `any_source`.
struct Intent {
  Operation operation{};
  Members* members = nullptr;
  Rank peer = no_rank;
  bool claims = false;
};

class Session final : core::RankHost, core::PairOpener, core::Recorder {
 public:
  using Lock = std::unique_lock<SpinLock>;
  using Placer = std::function<Outcome<bootstrap::Placement>()>;

  /// Sleepers are woken, so this only limits the harm of an agent that forgets to.
  static constexpr Duration longest_nap = 100ms;

  // Its life (session.cpp).

  /// The session outlives the last of these pointers for as long as any Request refers to it.
  static Result<std::shared_ptr<Session>> open(const Placer& place);
  Result<> leave();
  /// Returns once the agent has let go of this process's memory, if `leave` has begun.
  void await_leaving();
  /// For the keeper. Fails every unfinished request. Returns whether a successor is wanted.
  bool lose_agent();
  /// For the keeper. Null if the endpoint has left meanwhile.
  const Attachment* adopt(Attachment attachment);
  /// For the keeper, which refreshes it.
  CoarseClock& clock() { return clock_; }

  /// In a forked child, nothing else may be called.
  [[nodiscard]] bool inherited() const { return lineage_.inherited(); }
  [[nodiscard]] Epoch epoch() const { return epoch_.load(std::memory_order_acquire); }
  [[nodiscard]] wire::AttachReply identity();
  [[nodiscard]] bool restarted() const { return restarted_; }
  [[nodiscard]] const wire::JobTable& job() const { return job_; }
  [[nodiscard]] Members& world() { return *world_; }

  // Commands (session_commands.cpp). Each request returned belongs to a handle.

  template <typename Command>
  RequestState& post(const Intent& intent, Command&& command) {
    const Lock held = lock_with_room(sizeof(Command));
    if (const Refusal refusal = admit(intent)) [[unlikely]] {
      return create_refused(intent, refusal);
    }
    ++handle_count_;
    RequestState& request = begin(intent);
    start(intent, request, command);
    return request;
  }
  /// Does nothing if the agent of `epoch` is gone.
  void enroll(Epoch epoch, wire::PeerId peer, Context context);
  /// Ends the context at this endpoint at once, without waiting for the agent to say so.
  void close_own_context(Context context, std::uint64_t value);
  RequestState& refuse(const Intent& intent, Refusal refusal);
  Result<> send_buffered(const Intent& intent, wire::SendCommand command, ByteView data);
  /// Turns a finished claim into the receive of its message.
  void receive_claimed(RequestState& claim, ByteSpan buffer, Refusal refusal);
  void cancel(RequestState& request, bool abandon = false);
  /// Ends a handle's ownership, once nothing can touch the buffer. May destroy the session.
  void drop(RequestState& request);
  /// The same without waiting or cancelling, for a request that has no buffer.
  void detach(RequestState& request);
  void acknowledge(const PeerEvent& event, bool give_up);

  // Regions (session_regions.cpp).

  Result<Key> expose(ByteSpan memory, Access access);
  /// Stops the ranks of this machine from reading the region. The agent must be told next.
  void revoke(Key key);
  RequestState& read(const Intent& intent, wire::AccessCommand command, ByteSpan buffer);

  // Reports, and waiting for them (session_reports.cpp).

  /// Takes in whatever the agent has reported, and the other ranks of the machine have sent.
  void progress() {
    if (has_records() || busy_.load(std::memory_order_relaxed)) lock_and_drain();
  }
  /// Makes progress until `condition`, which may read only what is atomic. Returns whether it held.
  /// One that depends on more than this session is looked at again at least every `nap`.
  template <typename Condition>
  bool wait_until(const Condition& condition, const Deadline& deadline,
                  Duration nap = longest_nap) {
    const auto holds = [&] { return condition() || (progress(), condition()); };
    return holds() || (!deadline.immediate() && spin_then_sleep(std::cref(holds), deadline, nap));
  }
  bool wait(RequestState& request, const Deadline& deadline = Deadline(forever)) {
    return wait_until([&] { return request.finished(); }, deadline);
  }
  /// Changes whenever a request may have finished.
  [[nodiscard]] std::uint64_t news() const { return news_.load(std::memory_order_acquire); }

  /// Once a send has failed, the flush waits for the others only until `error_due`.
  Result<> flush(const Deadline& deadline, const Deadline& error_due);
  void announce(RequestState& request, std::uint64_t cookie);
  std::size_t take_finished(std::span<std::uint64_t> cookies, const Deadline& deadline);
  std::optional<PeerEvent> next_event(const Deadline& deadline);

  // For groups.

  Lock lock() { return Lock(lock_); }
  /// Under the lock.
  [[nodiscard]] const PeerLog& peers() const { return peers_; }
  /// Changes whenever `peers` or the epoch does.
  [[nodiscard]] std::uint64_t disturbances() const { return disturbances_.load(); }
  /// Held, and before the lock, while any group's members change.
  std::mutex& membership_mutex() { return membership_mutex_; }

 private:
  ///     attached <--> orphaned
  ///        |             |
  ///     leaving  -->   closed
  enum class Phase : std::uint8_t { attached, orphaned, leaving, closed };

  /// The numbers past this are kept for withdrawing and leaving, which must not be refused.
  static constexpr std::uint32_t ordinary_request_limit = wire::request_limit - 1024;
  /// A payload goes into the command ring while the agent is less than this far behind. Past that,
  /// payloads would fill the ring, and this thread would wait for the agent instead of computing.
  static constexpr std::size_t inline_backlog_limit = transport::Ring::capacity / 16;

  Session(bootstrap::Placement placement, Arena& arena, StatusPage status, Attachment first,
          std::uint64_t buffered_bytes);
  ~Session() override;
  void disown();
  /// Unlocks, and destroys the session if nothing refers to it any more.
  void unlock_or_destroy(Lock held);
  [[nodiscard]] Phase phase() const { return phase_.load(std::memory_order_acquire); }
  void use(Attachment attachment, bool survivor);
  void end_attachment(Cause cause);
  Result<> say_farewell(Duration flush_time, bool flush_failed);

  /// Waits, without the lock, while the command ring is full.
  Lock lock_with_room(std::size_t length) {
    Lock held(lock_);
    if (!commands_->has_room(length)) [[unlikely]] {
      await_room(held, length);
    }
    return held;
  }
  void await_room(Lock& held, std::size_t length);
  RequestState* try_to_read_locally(const Intent& intent, wire::AccessCommand& command,
                                    ByteSpan buffer);

  // The rest is called under the lock, except for the waits.

  Refusal admit(const Intent& intent) {
    const bool usual = phase() == Phase::attached && requests_.in_use() < ordinary_request_limit;
    return usual && (intent.members == nullptr || is_current(*intent.members, intent.peer))
               ? Refusal{}
               : admit_unusual(intent);
  }
  [[nodiscard]] bool is_current(const Members& members, Rank peer) const {
    return members.epoch.load(std::memory_order_relaxed) == epoch() &&
           (peer == any_source || members.table.peer_of(peer) != wire::any_peer);
  }
  Refusal admit_unusual(const Intent& intent);
  Refusal admit_copy(const Intent& intent, std::size_t length);
  RequestState& create_refused(const Intent& intent, Refusal refusal);
  RequestState& begin(const Intent& intent);

  /// The request may have finished by the time that this returns.
  template <typename Command>
  void start(const Intent& intent, const RequestState& request, Command& command) {
    command.request = request.id;
    if constexpr (std::is_same_v<Command, core::Receive>) {
      command.source = peer_of(intent);
      // A probe that doesn't wait must see all that has come.
      if (!command.waits || may_have_unread_fence(command.source)) drain();
      engine_->receive(command);
      note_work();
    } else if constexpr (std::is_same_v<Command, wire::SendCommand>) {
      command.peer = peer_of(intent);
      engine_->send(command);
      note_work();
    } else {
      if constexpr (requires { command.peer; }) command.peer = peer_of(intent);
      awaits_local_rank_.store(false, std::memory_order_relaxed);
      commands_->write(command);
    }
  }
  wire::PeerId peer_of(const Intent& intent) {
    const wire::PeerId peer =
        intent.peer == any_source ? wire::any_peer : intent.members->table.peer_of(intent.peer);
    awaits_local_rank_.store(peer.machine == machine_ || peer == wire::any_peer,
                             std::memory_order_relaxed);
    return peer;
  }
  /// Another machine resumes as soon as the agent has reported which of its messages have failed.
  /// A receive that is posted after that must not match one of them, so it reads the reports first.
  bool may_have_unread_fence(wire::PeerId source) {
    return source.machine != machine_ && reports_->ready();
  }
  /// After any call of the engine. Sees to it that what is left to do gets done.
  void note_work() {
    const bool busy = engine_->busy() || commands_->overflows();
    if (busy || busy_.load(std::memory_order_relaxed)) [[unlikely]] {
      set_busy(busy);
    }
  }
  void set_busy(bool busy);
  ByteView divert(RequestState& request, wire::SendCommand& command, ByteView payload);
  void restart_as_receive(RequestState& claim, ByteSpan buffer);
  void release(RequestState& request);

  // The engine's way to the world (session_host.cpp).
  void complete(const wire::CompletionReport& report) override;
  void announce(const wire::PeerReport& report) override;
  void describe(const wire::RegionReport& report) override { local_regions_.learn(report); }
  void submit(ByteView command) override;
  void forward(const wire::SendCommand& command) override;
  std::optional<ByteView> readable(wire::Extent memory) override;
  std::optional<ByteSpan> writable(wire::Extent memory) override;
  [[nodiscard]] bool is_rank(wire::PeerId peer) const override;
  [[nodiscard]] Instant coarse_now() const override { return clock_.now(); }
  std::unique_ptr<core::PairLink> open(const wire::PairReport& report) override;
  void record(wire::TraceEvent event) override;

  /// Needs no lock.
  [[nodiscard]] bool has_records() const {
    return incoming_.any_has_record() ||
           RingView::poll(*next_report_.load(std::memory_order_acquire));
  }
  void lock_and_drain();
  /// The progress thread's work.
  bool drain_in_background(bool rung);
  void drain();
  void read_reports();
  /// Every posted request ends here, once.
  void finish(RequestState& request, Cause cause);
  void finish_buffered(RequestState& request);
  void list_finished(RequestState& request);
  void publish_news();
  void wake_sleepers() {
    if (channel_->rank_asleep.load(std::memory_order_relaxed) != 0) [[unlikely]] {
      interrupt_sleep();
    }
  }
  void interrupt_sleep();
  bool spin_then_sleep(const std::function<bool()>& holds, const Deadline& deadline, Duration nap);
  void end_batching();
  void sleep_unless(const std::function<bool()>& holds, Duration nap);

  const Lineage lineage_;
  SpinLock lock_;
  std::atomic<Phase> phase_ = Phase::attached;
  std::atomic<Epoch> epoch_;
  StatusPage status_;
  transport::Channel* channel_ = nullptr;
  wire::MachineId machine_;
  std::optional<CommandQueue> commands_;
  std::optional<RingReader> reports_;
  RequestTable requests_;
  std::size_t handle_count_ = 0;
  bool disowned_ = false;
  CoarseClock clock_;

  // What waiting threads poll, apart from what every post writes.
  alignas(cache_line_bytes) std::atomic<std::uint32_t*> next_report_;
  std::atomic<transport::Channel*> polled_channel_;  ///< `channel_`, for use without the lock.
  std::atomic<std::uint64_t> news_ = 0;
  std::atomic<std::uint64_t> disturbances_ = 0;
  std::atomic<std::uint64_t> buffered_settled_ = 0;  ///< How many from the first have finished.
  std::atomic<bool> has_buffered_error_ = false;
  std::atomic<bool> has_finished_ = false;
  std::atomic<bool> has_events_ = false;
  std::atomic<bool> busy_ = false;  ///< Whether the engine has work that no record will announce.
  /// Whether the latest operation may be completed by a rank of this machine, without the agent.
  std::atomic<bool> awaits_local_rank_ = false;
  std::atomic<wire::CoreLayout> layout_;
  IncomingRings incoming_;

  alignas(cache_line_bytes) RequestList finished_;  ///< Announced, and not yet taken.
  RequestList buffered_;                            ///< Unfinished, oldest first.
  std::uint64_t buffered_count_ = 0;
  std::optional<Error> buffered_error_;
  CopyBudget copy_budget_;
  CopyPool copies_;
  BounceBuffers bounce_buffers_;
  KeyWords key_words_;
  LocalRegions local_regions_;

  std::uint32_t sleep_ticket_ = 0;
  std::uint32_t sleepers_ = 0;
  std::uint64_t news_at_last_tick_ = 0;
  PeerLog peers_;
  const bool restarted_;
  const wire::JobTable job_;
  Members* world_;
  std::mutex membership_mutex_;
  std::mutex leave_mutex_;
  std::list<Attachment> attachments_;       ///< The last one is current.
  std::optional<core::RankEngine> engine_;  ///< There is one while the attachment lasts.
  ProgressThread progress_thread_{status_};
  Keeper keeper_;
};

}  // namespace orrery::rank
