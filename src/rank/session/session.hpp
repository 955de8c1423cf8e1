// All that stands behind one Endpoint: its queues to the agent, and its requests.
//
// One lock guards it, held for nanoseconds and never while waiting. What a waiting thread looks at
// is atomic, so waiting and testing take the lock only when there is a report to read.
//
// The session admits, posts and finishes requests. `ProgressEngine` moves them on, for the
// application's threads in `Waits`, and for the progress thread in `BackgroundWork`.
#pragma once

#include <functional>
#include <mutex>

#include "base/error_deadline.hpp"
#include "base/invariant.hpp"
#include "base/reserve.hpp"
#include "base/settings.hpp"
#include "ipc/memory_map.hpp"
#include "rank/api/deadline.hpp"
#include "rank/collective/group_log.hpp"
#include "rank/layout/packed_requests.hpp"
#include "rank/memory/allocation_holds.hpp"
#include "rank/memory/copy_budget.hpp"
#include "rank/memory/copy_pool.hpp"
#include "rank/memory/courier_buffers.hpp"
#include "rank/memory/guard_pages.hpp"
#include "rank/session/attachment.hpp"
#include "rank/session/background_work.hpp"
#include "rank/session/buffered_sends.hpp"
#include "rank/session/detached_steps.hpp"
#include "rank/session/intent.hpp"
#include "rank/session/peer_log.hpp"
#include "rank/session/progress_thread.hpp"
#include "rank/session/region_owner.hpp"
#include "rank/session/report_reader.hpp"
#include "rank/session/request_table.hpp"
#include "rank/session/session_lock.hpp"
#include "rank/session/sightings.hpp"
#include "rank/session/task_queue.hpp"
#include "rank/session/waits.hpp"
#include "rank/session/watchdog.hpp"
#include "wire/closed_contexts.hpp"
#include "wire/reports.hpp"

namespace orrery::rank {

inline wire::Extent extent_of(ByteView bytes) {
  return {reinterpret_cast<std::uintptr_t>(bytes.data()), bytes.size()};
}

/// Whether a thread's last send and receive have gone by a stripe, so that it tries that first.
struct StripeHints {
  bool sends = false;
  bool receives = false;
};
[[gnu::tls_model("initial-exec")]] inline constinit thread_local StripeHints stripe_hints;

class Session final : ReportSink, TaskSink {
 public:
  using Lock = std::unique_lock<SessionLock>;
  using Locator = std::function<Outcome<bootstrap::Placement>()>;

  /// Sleepers are woken, so this only limits the harm of an agent that forgets to.
  static constexpr Duration longest_nap = 100ms;
  /// The sends to one lost peer end within moments of each other, and should fail only one flush.
  static constexpr TimeLimit patience_after_loss = at_most(200ms);
  static constexpr TimeLimit patience_after_sighting = at_most(500ms);
  /// A member that has died may have finished a collective first. The others have so long to finish
  /// it among themselves, if they need nothing more from that one.
  static constexpr TimeLimit grace_after_death = at_most(400ms);

  // Its life (session.cpp).

  /// The session outlives the last of these pointers for as long as any Request refers to it.
  static Result<std::shared_ptr<Session>> open(const Locator& place);
  /// A further endpoint at this one's agent, for which the environment is not read again.
  [[nodiscard]] Result<std::shared_ptr<Session>> open_sibling() const;
  /// For good, under this agent and all later ones. It succeeds once the agent refuses messages.
  Result<> stop_receiving();
  bool has_stopped_receiving();
  void mark_step() { waits_.mark_step(); }
  /// Any later call gives the result of the first.
  Result<> leave();
  /// Returns once the agent has let go of this process's memory, if `leave` has begun.
  void await_leaving();
  /// For the watchdog. Fails every unfinished request. Returns whether a successor is wanted.
  bool lose_agent();
  /// For the watchdog. Null if the endpoint has left meanwhile.
  const Attachment* adopt(Attachment attachment);

  /// For the watchdog, which must never wait. It tells the agent of the groups that losses have
  /// broken, passes farewells on, lists the unexpected messages, and runs the matcher while the
  /// progress thread waits for a page. False if it should be called again soon.
  bool try_to_tend();
  SocketSet& sockets() { return reports_.sockets(); }

  /// In a forked child, nothing else may be called.
  [[nodiscard]] bool inherited() const { return fork_guard_.inherited(); }
  [[nodiscard]] Epoch epoch() const { return epoch_.load(std::memory_order_acquire); }
  /// The first epoch whose agent had the present one's names for peers.
  [[nodiscard]] Epoch names_date_from() const { return names_date_from_.load(); }
  [[nodiscard]] wire::AttachReply identity();
  [[nodiscard]] bool restarted() const { return restarted_; }
  /// Whether it, or its agent, has had a predecessor.
  [[nodiscard]] bool is_successor() { return restarted_ || !identity().address.agent.original(); }
  [[nodiscard]] const wire::JobTable& job() const { return job_; }
  [[nodiscard]] const ipc::MemoryMap& memory_map() const { return memory_map_; }
  [[nodiscard]] const GuardPages& guard_pages() const { return guard_pages_; }
  [[nodiscard]] Members& world() { return *world_; }
  /// As the agent has measured it after the last call.
  [[nodiscard]] wire::Pace pace_of_machine() { return channel_->pace.read(); }

  // Commands (session_commands.cpp). Each request returned belongs to a handle.

  template <Plain Command>
  RequestState& post(const Intent& intent, Command command) {
    const Lock held = is_receive<Command> ? lock_for_receive() : lock_with_room(sizeof(Command));
    return admit_and_submit(intent, command, {});
  }
  /// Sends a command that has no completion, unless the agent of `epoch` is gone.
  template <Plain Command>
  void notify(Epoch epoch, const Command& command) {
    const Lock held = lock_with_room(sizeof(Command));
    if (phase() == Phase::attached && epoch == this->epoch()) write(command);
  }
  /// For one of the application's own.
  RequestState& receive(const Intent& intent, wire::ReceiveCommand command) {
    RequestState* request = stripe_hints.receives ? receive_in_stripe(intent, command) : nullptr;
    return request != nullptr ? *request : post(intent, command);
  }
  RequestState& refuse(const Intent& intent, Refusal refusal);
  /// Whether the agent keeps as many envelopes of dropped sends as there can be requests.
  [[nodiscard]] bool has_dropped_too_many() const {
    return phase() == Phase::attached &&
           channel_->dropped_sends.load(std::memory_order_relaxed) >= wire::request_limit;
  }
  /// The claim lasts until it is dropped, so a receive that fails can be made again.
  RequestState& receive_claimed(const RequestState& claim, ByteSpan buffer, Refusal refusal);
  /// For a call that tells whether a message has come. The agent keeps back what its ring has no
  /// room for, though those sends have succeeded.
  void await_backlog() {
    if (channel_->reports_wait.load() != 0) await_echo();
  }
  /// Whether messages may lie unread for want of memory. The wait above doesn't cover those.
  [[nodiscard]] bool is_starved() const { return reports_.is_starved(); }
  void cancel(RequestState& request, bool abandon = false);
  /// Ends a handle's ownership, once nothing can touch the buffer. May destroy the session.
  void drop(RequestState& request);
  /// The same without waiting or cancelling, for a request that has no buffer.
  void detach(RequestState& request, Owner heir = Owner::nobody);
  void acknowledge(const PeerEvent& event, bool give_up);

  // Commands that take bytes away (session_sends.cpp). They fill in the command's buffer and peer.

  RequestState& send(const Intent& intent, wire::SendCommand& command, ByteView data);
  Result<> send_buffered(const Intent& intent, wire::SendCommand& command, ByteView data);
  RequestState& write_remotely(const Intent& intent, wire::AccessCommand command, ByteView data);

  // The steps of collectives (session_steps.cpp).

  /// Whether the intent's peer can read the send pool. If not, it may be able to later.
  bool shares_pool_with(const Intent& intent);
  /// Null if this endpoint can't read that peer's.
  std::shared_ptr<NeighbourPool> pool_of(const Intent& intent);
  /// Has the intent's peer poll its tasks.
  void wake_neighbour(const Intent& intent);
  /// Under the lock.
  SendPool& send_pool() { return send_pool_; }

  // Tasks (session_tasks.cpp).

  /// Advances the task for the first time. If it is refused, it is released at once instead. The
  /// request belongs to a handle, which must be dropped and not detached.
  RequestState& start(Task& task, const Intent& intent);
  /// For a task's `advance`, which waits for a request that another has posted.
  void wake_task_after(const RequestState& request);

  // Regions (session_regions.cpp).

  Result<Key> expose(ByteSpan memory, Access access);
  /// Nothing can touch the region any more.
  void forget_region(Key key);

  // Reports (session_reports.cpp), and waiting for them (session_waiting.cpp).

  /// Takes in whatever the agent has reported.
  void progress() { progress_.poll(); }
  /// The next test then sees every message whose send has succeeded, also in a ring that was idle.
  void check_idle_rings();
  /// As `progress`, for a thread that waits on another session.
  void progress_with_sockets() {
    progress();
    if (sockets().is_in_use()) progress_.poll_sockets(true);
  }
  /// As in Waits.
  template <typename Condition>
  bool wait_until(const Condition& condition, const Deadline& deadline,
                  Duration nap = longest_nap) {
    return waits_.wait_until(condition, deadline, nap);
  }
  void doze(const std::function<bool()>& holds, Duration nap) { waits_.doze(holds, nap); }
  /// Under the lock.
  void wake_sleepers() { progress_.wake_sleepers(); }
  bool wait(RequestState& request, const Deadline& deadline = Deadline(forever)) {
    return (request.waits_in_stripe && wait_in_stripe(request, deadline)) ||
           wait_until([&] { return request.finished(); }, deadline);
  }
  /// Must come before any other way of waiting for it.
  void recall_from_stripe(const RequestState& request);
  /// Whether a wait that has timed out should go on, as the receive's message has been seen held
  /// back at the cap on envelopes, and may still be on its way.
  bool awaits_sighted(RequestState& request);
  void forget_sighting(RequestState& request);
  /// Changes whenever a request may have finished.
  [[nodiscard]] std::uint64_t news() const { return progress_.news(); }

  /// After a loss, it waits for the other sends for at most `patience`.
  Result<> flush(const Deadline& deadline, Timeout patience = patience_after_loss);
  void announce(RequestState& request, std::uint64_t cookie);
  std::size_t take_finished(std::span<std::uint64_t> cookies, const Deadline& deadline);
  std::optional<PeerEvent> next_event(const Deadline& deadline);

  // For groups.

  Lock lock() { return Lock(lock_); }
  /// Under the lock.
  [[nodiscard]] const PeerLog& peers() const { return peers_; }
  /// Under the lock.
  [[nodiscard]] const wire::ClosedContexts& closed_contexts() const { return closed_; }
  /// For good, under this agent and all later ones. It can't fail.
  void close_context(Context context, std::uint64_t value);
  /// Under the lock.
  GroupLog& groups() { return groups_; }
  /// Under the lock. The peer is not of this job, and a blame would call it by that digest.
  void note_digest(wire::PeerId peer, wire::Digest digest) { peers_.note_digest(peer, digest); }
  /// Under the lock.
  [[nodiscard]] bool is_in_grace() const { return Clock::now() < end_of_grace_; }
  /// What the context was closed with, if another member's farewell or a loss has closed it here.
  std::optional<std::uint64_t> closure_of(Context context);
  /// For a large group that has just been made, as another member's farewell may have come before.
  void pass_on_earlier_farewell(Context context);
  /// Changes whenever `peers`, `closed_contexts` or the epoch does.
  [[nodiscard]] std::uint64_t disturbances() const { return disturbances_.load(); }
  /// Whether the calling thread is taking the steps of a task.
  [[nodiscard]] bool is_advancing_a_task() const { return tasks_.is_advancing(); }
  /// Held, and before the lock, while any group's members change.
  std::mutex& membership_mutex() { return membership_mutex_; }
  Enrolled& enrolled() { return enrolled_; }

 private:
  ///     attached <--> orphaned
  ///        |             |
  ///     leaving  -->   closed
  enum class Phase : std::uint8_t { attached, orphaned, leaving, closed };

  template <typename Command>
  static constexpr bool is_receive = std::is_same_v<Command, wire::ReceiveCommand>;

  /// The numbers past this are kept for what must not be refused: withdrawing, leaving, and the
  /// steps of a collective, for which others wait.
  static constexpr std::uint32_t ordinary_request_limit = wire::request_limit - 1024;
  /// As many are kept for the same when there is no memory for more.
  static constexpr std::uint32_t spare_requests = 128;
  /// A payload that fits into the three cache lines which the agent polls follows its command too.
  static constexpr std::size_t tiny_bytes =
      3 * cache_line_bytes - ipc::Ring::header_bytes - sizeof(wire::SendCommand);
  /// It does so while the agent is less than this far behind. Past that, payloads would fill the
  /// ring, and this thread would wait for the agent instead of computing.
  static constexpr std::size_t inline_backlog_limit = ipc::Ring::capacity / 16;

  static Result<std::shared_ptr<Session>> open_with(const Locator& place, const Settings& settings);
  Session(bootstrap::Placement placement, Arena& arena, SendPool send_pool, Attachment first,
          ChannelView channel, const Settings& settings);
  ~Session();
  SessionParts parts() { return {*channel_, lock_, commands_, requests_, reports_, tasks_}; }
  void disown();
  /// Unlocks, and destroys the session if nothing refers to it any more.
  void unlock_or_destroy(Lock held);
  [[nodiscard]] Phase phase() const { return phase_.load(std::memory_order_acquire); }
  /// Leaves the previous attachment in the argument, so that it is destroyed without the lock.
  void use(Attachment& attachment);
  void meet_itself();
  void refuse_messages();
  /// Returns once the agent has carried out all earlier commands, and all that it had to report
  /// before then has been read. False if it is lost instead.
  bool await_echo();
  Result<> finish_sending();
  Result<> say_farewell(Duration flush_time, bool flush_failed);
  void fail_unfinished(Cause cause);

  /// Waits, without the lock, while the command ring is full.
  Lock lock_with_room(std::size_t length) {
    Lock held(lock_);
    if (!commands_.has_room(length)) [[unlikely]] {
      await_room(held, length);
    }
    return held;
  }
  /// The matcher must know all that the agent has said before it is given a receive. A message in a
  /// pair ring is better left there, as it can then go straight into its buffer.
  Lock lock_for_receive() {
    Lock held(lock_);
    if (reports_.has_reports()) progress_.drain();
    return held;
  }
  /// As `lock_with_room`, and the matcher then has every message that the agent had accepted.
  Lock lock_with_all_reports(std::size_t length);
  void await_room(Lock& held, std::size_t length);

  // The rest is called under the lock, except for the waits.

  Refusal admit(const Intent& intent) {
    const bool usual = phase() == Phase::attached && requests_.in_use() < ordinary_request_limit &&
                       requests_.spare() > spare_requests;
    return usual && (intent.members == nullptr || is_current(*intent.members))
               ? Refusal{}
               : admit_unusual(intent);
  }
  [[nodiscard]] bool is_current(const Members& members) const {
    return members.epoch.load(std::memory_order_relaxed) == epoch();
  }
  /// Another thread may just have acknowledged a successor, for whom the step is not meant.
  bool is_of_broken_group(const Intent& intent, Context context) {
    return intent.fingerprint != nullptr && groups_.culprit(*intent.fingerprint, context) &&
           !may_outlast_death(intent);
  }
  [[nodiscard]] bool may_outlast_death(const Intent& step) const;
  Refusal admit_unusual(const Intent& intent);
  void make_spare_requests();
  Refusal admit_buffered(const Intent& intent) {
    return takes_copies_ ? admit(intent) : Refusal{Cause::closed};
  }
  Refusal admit_copy(const Intent& intent, std::size_t length);
  ByteSpan take_from_pool(const Intent& intent, std::size_t length, Protocol wish);
  /// For a copy in the send pool or on the heap, or an empty one.
  void give_back(ByteSpan copy) {
    if (!copy.empty())
      send_pool_.holds(copy) ? send_pool_.give_back(copy) : copies_.give_back(copy);
  }
  RequestState& create_refused(const Intent& intent, Refusal refusal);
  RequestState& begin(const Intent& intent);
  /// The request takes over `copy`.
  template <Plain Command>
  RequestState& admit_and_submit(const Intent& intent, Command& command, ByteSpan copy);
  /// Without the lock. The bytes go by the send pool if they can.
  template <Plain Command>
  RequestState& post_bytes(const Intent& intent, Command& command, ByteView data, Protocol wish);
  template <Plain Command>
  RequestState& submit(const Intent& intent, Command& command, ByteSpan copy);
  template <Plain Command>
  void write(const Command& command) {
    if constexpr (ForMatcher<Command>) {
      reports_.execute(command);
      progress_.delegate_due_tasks();
    } else {
      commands_.write(bytes_of(command));
    }
  }
  /// Without the lock, for a request that is being dropped.
  void bring_to_end(RequestState& request);
  void end_claim(RequestState& claim);
  void release(RequestState& request);
  void take_back_cookie(RequestState& request);
  /// False if the command ring has filled up.
  bool tell_of_broken_groups();
  /// The same, but only for those whose grace is over.
  bool tell_of_old_breaks();
  /// False if some are left.
  bool pass_farewells_on();
  /// False if the command ring has filled up. `groups` are those of the context.
  bool pass_farewell_on(Context context, std::vector<const Members*> groups);

  /// False if the send has to be posted instead. It may put the lock down meanwhile.
  bool put_into_ring(Lock& held, const Intent& intent, wire::SendCommand& command, ByteView data);
  bool wait_for_ring(Lock& held, const Intent& intent, wire::SendCommand& command, ByteView data);
  core::PairSender::Route try_ring(const Intent& intent, const wire::SendCommand& command,
                                   ByteView data);
  bool may_use_ring(const Intent& intent, const wire::SendCommand& command);
  /// For a send that has succeeded within its post.
  RequestState& begin_finished(const Intent& intent);

  // Stripes (session_stripes.cpp). A null or a false leaves the work to the usual way.

  /// Under the lock, for a send that a ring has taken. Returns the stripe for its request.
  std::uint8_t note_sender(const wire::SendCommand& command);
  /// Under the lock, for a receive that has its request.
  bool keep_in_stripe(RequestState& request, const wire::ReceiveCommand& command);
  [[nodiscard]] bool suits_stripe(const Intent& intent) const;
  [[nodiscard]] bool suits_stripe(const wire::ReceiveCommand& command) const;
  RequestState& begin_in_stripe(std::size_t stripe, const Intent& intent);
  // These are called without the lock.
  /// `request` is null for a buffer-only send.
  bool send_in_stripe(const Intent& intent, wire::SendCommand& command, ByteView data,
                      RequestState** request);
  RequestState* receive_in_stripe(const Intent& intent, wire::ReceiveCommand& command);
  bool wait_in_stripe(RequestState& request, const Deadline& deadline);
  bool match_in_stripe(std::size_t stripe);
  bool give_back_to_stripe(RequestState& request);
  void note_recalled(wire::RequestId request) override {
    requests_[request].waits_in_stripe = false;
  }

  // Offers (session_offers.cpp). These may put the lock down too.

  /// The receiver's incarnation if it has accepted. Otherwise nothing has happened.
  std::optional<Incarnation> offer(Lock& held, const Intent& intent,
                                   const wire::SendCommand& command, ByteView data,
                                   core::PairSender::Prospect prospect);
  /// For a message to this endpoint itself, whose receive may be waiting. It keeps the lock.
  bool copy_to_itself(const Intent& intent, const wire::SendCommand& command, ByteView data);
  core::PairSender::Prospect prospect_of_offer(const Intent& intent,
                                               const wire::SendCommand& command);
  std::optional<core::PairOffer> offer_from_pool(Lock& held, const Intent& intent,
                                                 const wire::SendCommand& command, ByteView data);
  std::optional<core::PairOffer> negotiate(Lock& held, const Intent& intent,
                                           const wire::SendCommand& command, wire::PairRecord kind,
                                           ByteView payload);

  [[nodiscard]] bool may_go_directly(const Intent& intent) const;

  void take_ending(wire::RequestId id, const Task::Ending& ending) override;
  void note_disturbance();

  void prefetch(wire::RequestId request, std::uint64_t address) override;
  void take_completion(const wire::CompletionReport& report) override;
  [[nodiscard]] bool is_rank(wire::PeerId peer) const {
    return world_->table.rank_of(peer) != no_rank;
  }
  void take_peer_report(const wire::PeerReport& report) override;
  void foresee(const wire::PeerReport& report) override;
  /// Every posted request ends here, once, and that wakes whoever waits for it.
  void finish(RequestState& request, Cause cause);
  void list_finished(RequestState& request);

  Attachment attachment_;
  // These seldom change, so they stay in the cache of every thread.
  alignas(cache_line_bytes) const ForkGuard fork_guard_;
  std::atomic<Phase> phase_ = Phase::attached;
  std::atomic<Epoch> epoch_;
  ChannelView channel_;

  SessionLock lock_{channel_->progress_wanted};
  CommandWriter commands_{*channel_, channel_.command_flag(), attachment_.doorbell};
  RequestTable requests_;
  std::size_t handle_count_ = 0;
  const RequestState* being_posted_ = nullptr;  ///< Nobody can be waiting for it yet.
  std::atomic<std::size_t> awaited_by_leave_ = 0;
  DetachedSteps steps_;
  bool disowned_ = false;
  const StripeHints* last_sender_ = nullptr;  ///< It stands for a thread.
  Context last_senders_context_;
  std::uint32_t changes_of_sender_ = 0;
  /// The finished requests that each stripe has kept for its next posts. They count as handles.
  struct alignas(2 * cache_line_bytes) Spares {
    RequestState* first = nullptr;
    std::size_t count = 0;
  };
  std::array<Spares, core::PairReceiver::stripe_count> spares_;

  // What waiting threads poll, apart from what every post writes.
  alignas(cache_line_bytes) std::atomic<std::uint64_t> disturbances_ = 0;
  std::atomic<bool> has_finished_ = false;
  std::atomic<bool> has_events_ = false;

  alignas(cache_line_bytes) RequestList finished_;  ///< Announced, and not yet taken.
  BufferedSends buffered_;
  /// Until a leave begins. Its flush would not cover a later send, and its farewell would cancel
  /// it.
  std::atomic<bool> takes_copies_ = true;
  /// Once the agent refuses a leaver's sends, a later one must not succeed by a short cut.
  std::atomic<bool> takes_sends_ = true;
  CopyBudget copy_budget_;
  CopyPool copies_;
  SendPool send_pool_;
  /// The blocks of the pool that receivers have accepted, and may still be reading.
  std::array<std::pair<ByteView, core::PairOffer>, 8> accepted_blocks_;
  std::optional<std::thread::id> last_offerer_;
  bool has_several_offerers_ = false;
  const Protocol protocol_;  ///< For operations that have no wish of their own.
  Arena& arena_;
  AllocationHolds holds_{arena_};
  CourierBuffers courier_buffers_;
  PackedRequests packed_;
  const ipc::MemoryMap memory_map_ = ipc::MemoryMap::of_this_process();
  GuardPages guard_pages_;

  TaskQueue tasks_;
  Sightings sightings_;
  PeerLog peers_;
  wire::ClosedContexts closed_;
  GroupLog groups_;
  Instant end_of_grace_;
  std::uint64_t disturbances_told_ = 0;  ///< The watchdog's own, like the next.
  std::uint64_t copies_seen_ = 0;
  /// For each operation, what all posts share that find no memory even for their refusal.
  std::array<RequestState, static_cast<std::size_t>(Operation::sparse_exchange) + 1> last_resorts_;
  std::atomic<Epoch> names_date_from_;
  bool receiving_ = true;
  bool has_sent_ = false;  ///< Successfully, through the present agent.
  /// Peers drop what it sent through an agent that is lost, and the application may not know that.
  bool sent_in_vain_ = false;
  const Settings settings_;
  const bool restarted_;
  const wire::JobTable job_;
  Members* world_;
  std::mutex membership_mutex_;
  Enrolled enrolled_;
  std::mutex leave_mutex_;
  Result<> leave_result_;  ///< Under that mutex.
  ReportReader reports_{*channel_, lock_, attachment_.socket, commands_, memory_map_, *this};
  ProgressEngine progress_{parts(), *this};
  RegionOwner region_owner_{progress_, fork_guard_};
  Waits waits_{parts(), channel_, attachment_.work_bell, progress_};
  BackgroundWork background_{parts(), progress_, waits_};
  ProgressThread progress_thread_{*channel_};
  Watchdog watchdog_;
};

}  // namespace orrery::rank

#include "rank/session/session_posts.hpp"
