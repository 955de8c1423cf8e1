// One window of MPI. Each call takes the service's lock, and returns MPI's error code.
//
// After the loss of a member, whatever needs that member fails, and so does every fence. The others
// can go on among themselves with locks, and with MPI_Win_post and MPI_Win_start.
#pragma once

#include <set>
#include <string>

#include "mpi/osc/access.hpp"
#include "mpi/osc/barrier.hpp"
#include "mpi/osc/latecomers.hpp"
#include "mpi/osc/service.hpp"
#include "mpi/osc/target.hpp"

namespace orrery::mpi::osc {

class Window {
 public:
  /// Needs the service's lock. From then on the window is served, until `close`. So long it may
  /// replace the region.
  Window(Service& service, Roster roster, std::optional<Region>& region, void* base, int flavor);
  Window(const Window&) = delete;
  Window& operator=(const Window&) = delete;

  /// Only once all members have the window, and so know each other.
  void use_rings();

  int attach(const void* start, std::size_t length);
  int detach(const void* start);
  static int sync();
  int flush(int rank);
  int flush_all();

  // These are in window_accesses.cpp.
  int access(const Access& access);
  /// The short way for the usual put or get to a neighbour, which has the same datatype at both
  /// ends, and evenly spaced pieces. If this returns false, `access` is still to be called.
  bool try_to_copy(const Place& target, void* buffer, bool reads);

  // These are in active_target.cpp. Ranks are the window's.
  int fence(int assertions);
  /// For a fence that fails for its arguments.
  void refuse_fence();
  /// Returns once every member has called it, and so has no more use for the window.
  int finish();
  int post(std::vector<int> origins);
  int start(std::vector<int> targets);
  int complete();
  int wait();
  int test(int* over);

  // These are in passive_target.cpp.
  int lock(int rank, Mode mode, int assertions);
  int unlock(int rank);
  int lock_all(int assertions);
  int unlock_all();

  /// After this, nothing touches the window's memory or a buffer of one of its calls, and every
  /// call fails. `tell_members` is for when they may not know that it is over.
  void close(bool tell_members);
  /// For a window that all members have finished with.
  void remove_header(std::size_t offset);

  // These are for the service, which holds its lock.
  void take(Peer from, const Record& record, Body body);
  /// After this, the peer stores nothing more into this member's part.
  void shut_out(Peer peer, Cause cause);
  /// Ends all reads and writes of that part. The members that aren't lost ask for the new key.
  void change_key();
  /// The peer's stores must have ended, since this may hand its locks on.
  void lose(Peer peer, Cause cause);
  Origin& origin() { return origin_; }
  Target& target() { return target_; }

 private:
  using Lock = Service::Lock;

  struct HeldLock {
    bool asked = true;  ///< False under MPI_MODE_NOCHECK, when the target hears nothing of it.
    std::optional<Verdict> verdict;
    std::optional<Mode> claim;  ///< If it is a `NearLock`.
  };

  /// This member's place in a batch, from its `join` until its accesses have all been issued.
  struct Seat {
    std::optional<Verdict> verdict;
    BatchNumber batch = 0;
    std::vector<std::pair<int, BatchNumber>> recalls;  ///< With their senders.
  };

  [[nodiscard]] bool is_checked() const;
  /// That of a fence doesn't count.
  [[nodiscard]] bool has_epoch_with(int rank) const;
  [[nodiscard]] bool is_passive() const { return locks_all_ || seat_ || !locks_.empty(); }
  /// Whether it is a neighbour, and neither has lost the other.
  [[nodiscard]] bool is_within_reach(int rank) const {
    const Neighbour* owner = neighbours_.find(rank);
    return owner != nullptr && !roster_[rank].lost && neighbours_.is_open(*owner);
  }
  /// Returns whether the access has been made with loads and stores, and has then let go of the
  /// lock. Otherwise records may follow: nothing has been changed, unless the target is lost or
  /// dead, or `make` has returned false.
  bool try_in_place(Lock& held, int rank, const auto& make);
  /// As `try_to_copy`, for the usual atomic on a counter.
  bool try_to_update(const Access& access);
  /// For the next record of an access. Returns the ring to its target, if there is one.
  const Outlet* await_room(Lock& held, int rank);
  void await_transfers(Lock& held, int rank);
  /// Waits for the answers, and returns the first error.
  int reach(Lock& held, std::span<const Mark> marks);
  /// The same, for a call that ends the epoch with those targets.
  int end_epoch(Lock& held, std::span<const Mark> marks);
  void lose(int rank, const char* reason);
  /// The same, but for the barrier.
  void do_without(int rank, const char* reason);
  /// Says why, the first time that a call fails for a loss.
  int outcome(int error);

  int pass_barrier(Lock& held);
  void take_warning(int target);
  void take_complete(const Record& record);
  [[nodiscard]] std::optional<int> awaited_origin() const;
  bool is_exposure_over();
  int end_exposure();

  /// Returns whether it has taken the lock without a record.
  bool try_to_claim(Lock& held, int rank, Mode mode);
  void ask_for_lock(int rank, Mode mode, std::uint16_t attempt = 0);
  Verdict try_to_join_batch(Lock& held);
  int leave_batch(Lock& held);
  void give_seat_up();
  void take_batch_record(const Record& record, Body body);
  Verdict try_to_lock_all(Lock& held, std::uint16_t attempt, std::optional<int>& busy);
  /// If the caller `needs_all` members, the loss of any fails this.
  Verdict await_verdict(Lock& held, int rank, bool needs_all);
  void release(int rank);
  int release_all(Lock& held);

  Service& service_;
  Roster roster_;
  const Neighbours& neighbours_ = roster_.neighbours();
  std::optional<Region>& region_;
  void* base_;
  int flavor_;
  Origin origin_;
  Target target_;
  Barrier barrier_;
  LockBroker broker_{roster_};

  bool fenced_ = false;
  bool is_finishing_ = false;
  std::uint16_t barriers_entered_ = 0;
  std::map<std::uint16_t, int> shortfalls_;  ///< The errors of others' stores here, by barrier.
  std::optional<std::vector<int>> targets_;  ///< Of MPI_Win_start, sorted.
  std::optional<std::vector<int>> origins_;  ///< Of MPI_Win_post.
  std::multiset<int> posts_;                 ///< Heard, and not yet used.
  std::multimap<int, int> completes_;        ///< Likewise, with the errors of their stores.
  std::map<int, HeldLock> locks_;            ///< Also those that are being waited for.
  bool locks_all_ = false;
  std::optional<Seat> seat_;

  /// It is set once the epoch of MPI_Win_post can no longer succeed.
  std::optional<std::chrono::steady_clock::time_point> exposure_ends_at_;
  Latecomers latecomers_;
  /// The targets that have warned this member. In epochs of MPI_Win_start it reads them by records.
  std::set<int> warners_;
  /// By rank, whether this member has read there since MPI_Win_start last named it.
  std::vector<bool> has_read_;

  std::string first_loss_;
  bool has_explained_ = false;
};

}  // namespace orrery::mpi::osc
