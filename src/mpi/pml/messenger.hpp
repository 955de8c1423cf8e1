// MPI's messages in one process: its endpoint, its communicators and its transfers.
//
// The endpoint is the component's own. So the program may join the job by itself, at any time, and
// shares no context, event or acknowledgement with MPI.
//
// The program's own messages are started, tested and waited for without a common lock, until a rank
// is lost. One lock guards all the rest. Open MPI is told of a transfer's end only outside the
// lock, as that may run a callback which starts another. A thread that waits for any of several
// transfers does so under the lock, until a second thread has once found it taken.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <unordered_set>

#include "mpi/pml/collective_contexts.hpp"
#include "mpi/pml/companion.hpp"
#include "mpi/pml/loss_message.hpp"
#include "mpi/pml/thread_lock.hpp"
#include "mpi/pml/transfer_table.hpp"

namespace orrery::mpi::pml {

class Messenger {
 public:
  /// The one of this process, from the component's start to its end.
  static inline Messenger* instance = nullptr;

  explicit Messenger(Endpoint endpoint) : endpoint_(std::move(endpoint)) {}
  ~Messenger();

  /// Comes before all else but `progress`. There is an address for each rank of the world.
  Result<> meet(std::span<const Address> addresses);
  bool add(MPI_Comm comm);
  void remove(MPI_Comm comm);
  bool has_communicator(std::uint32_t number);
  /// The first number from `least` on with which a new communicator would share its context with
  /// none that has other members.
  std::uint32_t first_fit_number(MPI_Comm made, std::uint32_t least);
  /// Whether with that number its collectives would get a context that is taken, or may be closed.
  bool would_share_collectives(MPI_Comm made, std::uint32_t number);

  /// Returns whether the library has taken a copy of a short standard send, which is then over.
  /// Otherwise nothing has happened, and the call needs a transfer.
  bool try_to_send_at_once(const Call& call);
  void start(Transfer& transfer);
  /// Sends a copy of the data, for which nobody waits. Returns whether that could be posted.
  bool send_copy(const Call& call);
  void start_collective(Transfer& transfer, const std::function<Request(const Group&)>& start);
  void cancel(Transfer& transfer);
  /// Returns how many transfers have ended.
  int progress();

  enum class Turn : std::uint8_t {
    fruitful,   ///< Something has ended, or there was news.
    fruitless,  ///< The time has passed.
    declined,   ///< Open MPI's progress loop has work to do first.
  };
  /// Waits in the library for any transfer. If `only` is given, it may overlook the others.
  Turn wait(Transfer* only, Timeout timeout);
  /// If so, that `wait` is declined.
  [[nodiscard]] bool must_poll(const Transfer* only = nullptr) const {
    return lock_.was_contended() && (only == nullptr || must_watch_all());
  }
  /// Whether a call that has found nothing has to run Open MPI's progress loop.
  [[nodiscard]] bool needs_progress_loop() const;
  /// False if that loop should be called instead.
  bool test(Transfer& transfer);
  /// Whether the program has ever freed an unfinished receive that must be unpacked. Nobody waits
  /// for that, so from then on no `wait` overlooks a transfer.
  std::atomic<bool> has_freed_receives = false;
  /// Unpacks those, for any other call from which the program may learn that they have arrived.
  void settle_freed_receives();
  /// Null until the first window is made.
  std::atomic<Companion*> companion = nullptr;

  /// Comes before each collective call. Returns false if the communicator's collectives are broken.
  /// After a skipped call it waits for the others' word if it may, and else sets `must_hold_call`.
  bool enter_collective(MPI_Comm comm, bool may_wait, bool is_landmark = false);
  /// Whether the collective that has been held back with that number can begin.
  bool may_release(MPI_Comm comm, std::uint64_t held_call);
  /// In place of that, for a call that Open MPI has refused for its arguments. Given what
  /// `SkippedCalls::calls` was before the call, it does nothing if that has been counted since.
  void skip_collective(MPI_Comm comm, bool is_landmark, std::optional<std::uint64_t> calls = {});
  /// For a call that has been entered. Returns the route of the fork before.
  Route take_fork(MPI_Comm comm, Route route);
  /// For a collective that has failed at this member alone, with that error. It and all later ones
  /// then fail at every member, so that none waits for this one or takes its next call for it.
  void revoke_collectives(MPI_Comm comm, int error);

  /// Whether a call fails for a loss without being posted.
  bool would_fail(MPI_Comm comm, int rank, int tag);
  /// The same, for a call that then reports the loss to the program at once.
  bool refuses(MPI_Comm comm, int rank, int tag);
  /// For a call that has failed by itself, and is about to say so.
  void note_report(MPI_Comm comm, int rank, int tag);
  /// For any call that gives the program the error of a loss.
  void note_error();
  /// For the windows, which may see a loss first. This takes no lock.
  [[nodiscard]] LossMessage& loss_message() { return loss_message_; }
  /// How many calls and transfers have failed for a loss or a revocation. Open MPI hides some.
  [[nodiscard]] std::uint64_t failures() const { return failures_; }
  [[nodiscard]] bool has_told_of_loss() const { return has_told_of_loss_; }
  /// Whether any transfer has ended with an error, of whatever kind.
  [[nodiscard]] bool has_failed_any() const { return has_failed_any_; }
  /// For a window's request, which counts as well.
  void note_failed_request() { has_failed_any_ = true; }
  /// The communicator keeps the claim until it is taken back.
  Result<Claim*> claim(MPI_Comm comm, int rank, int tag);
  Claim take_back(MPI_Comm comm, const Claim* claim);
  /// For what a probe has found. If so, that message has been dropped.
  bool is_from_lost_rank(MPI_Comm comm, const Completion& message);

  // As in `Peers`.
  std::vector<Rank> lost_ranks();
  bool has_died(Rank rank);
  bool divided(std::span<const Rank> ranks);
  Request trade(Rank to, Rank from, Tag tag, std::uint64_t value);

  // For MPI_Finalize.

  bool has_receives();
  /// Drops the messages that no receive wants. Returns whether a send is still under way.
  bool finish_sends();
  /// The same, but it cancels the receives. Returns whether anything is still under way.
  bool wind_down();
  /// Drops what has arrived for communicators that have been freed.
  void discard_late_messages();

 private:
  class Visit;

  /// Waits for room, if that may come.
  Transfer::Posted post(Transfer& transfer);
  Transfer::Posted try_to_post(Transfer& transfer);
  Transfer::Posted post_without_lock(Transfer& transfer);
  /// Whether such a call can do without the lock. It first takes in the news, if that is due.
  bool is_plain(const Call& call);
  [[nodiscard]] bool must_watch_all() const { return has_freed_receives || steps_under_way_ > 0; }
  Turn attend(Transfer& transfer, Timeout timeout);
  /// For one that has its outcome, and to which the caller attends.
  void finish(Transfer& transfer);
  void start_carrier(Transfer& transfer);
  void begin_cancel(Transfer& transfer);
  bool may_yet_be_cancelled(Transfer& transfer);

  // These are called under the lock.
  [[nodiscard]] const Communicator* find(std::uint32_t number) const;
  /// Ends a batch of the transfers that have finished. Returns the length of the batch.
  std::size_t collect(Timeout timeout = {});
  void collect_all();
  /// For one that has its outcome, and has left the table.
  void conclude(Transfer& transfer);
  /// Takes in the news, unless that has been done in this tick of the kernel's clock.
  void take_recent_news();
  [[nodiscard]] bool windows_have_losses() const;
  void take_news();
  /// Fails what the agent would, if it knew of all the losses.
  void overrule_agent();
  /// The agent still delivers the messages of a rank of whose loss it doesn't know.
  bool drop_messages_if_lost(const Communicator& home, int rank);
  void serve(const Rejection& rejection);
  void take_skip(const Skip& skip, Rank member);
  /// Null if there is none. It is never the local group of an intercommunicator.
  Communicator* find_by_identity(std::uint64_t identity);
  void tell_of_stalled_forks();
  void hear_of_fork(const Fork& fork, Rank member);
  void compare_forks(Communicator& home);
  void look_for_deserter(const Communicator& home);
  void revoke(const Revocation& revocation);
  void revoke_for_own_error(Communicator& home, int error);
  void discard_unwanted_messages(bool of_farewell);
  /// Counts a transfer that has entered the table, or has left it.
  void account_for(const Transfer& transfer, bool has_entered);
  void end_for_loss(Transfer& transfer);
  void end(Transfer& transfer);
  void abandon_broken_collectives();

  ThreadLock lock_;
  Endpoint endpoint_;
  std::optional<Peers> peers_;
  LossMessage loss_message_;
  Generations generations_;
  Communicator::Groups groups_;
  std::map<MPI_Comm, std::unique_ptr<Communicator>> communicators_;
  std::multiset<Tenancy> tenancies_;
  CollectiveContexts collective_contexts_;
  PastForks past_forks_;
  std::set<Mailbox> freed_;
  TransferTable under_way_;
  /// How many of those belong to schedules of collectives.
  std::atomic<std::size_t> steps_under_way_ = 0;
  /// Whether such a message has ended since Open MPI's progress loop last began here.
  std::atomic<bool> step_has_ended_ = false;
  std::atomic<bool> has_losses_ = false;
  // These two are of the coarse clock.
  std::atomic<Instant> news_taken_at_;
  std::atomic<Instant> progress_made_at_;
  /// The serials of those that are sends to this rank itself, until a matched probe takes them.
  alignas(cache_line_bytes) std::unordered_set<std::uint64_t> unclaimed_;
  /// Open MPI has yet to be told of these.
  Transfer* first_ended_ = nullptr;
  Transfer* last_ended_ = nullptr;
  std::atomic<std::uint64_t> failures_ = 0;
  std::atomic<bool> has_told_of_loss_ = false;
  std::atomic<bool> has_overruled_agent_ = false;
  std::atomic<bool> has_failed_any_ = false;
};

/// Takes a fork, and lasts as long as the call does. One of Open MPI's algorithms may take more.
class AtFork {
 public:
  AtFork(MPI_Comm comm, Route route)
      : former_route(Messenger::instance->take_fork(comm, route)),
        flag_(Communicator::of(comm)->is_at_fork),
        is_nested_(flag_) {
    flag_.store(true, std::memory_order_relaxed);
  }
  AtFork(const AtFork&) = delete;
  AtFork& operator=(const AtFork&) = delete;
  ~AtFork() { flag_.store(is_nested_, std::memory_order_relaxed); }

  const Route former_route;

 private:
  std::atomic<bool>& flag_;
  const bool is_nested_;
};

}  // namespace orrery::mpi::pml
