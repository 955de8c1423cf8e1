// Keeps all of a process's windows going: from MPI's calls, and between those from a thread.
//
// One lock guards the exchange and every window. It is never held across a call of Open MPI's that
// may make progress.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "base/byte_queue.hpp"
#include "base/quiet_thread.hpp"
#include "base/time.hpp"
#include "mpi/osc/beacon.hpp"
#include "mpi/osc/exchange.hpp"
#include "mpi/osc/record.hpp"
#include "mpi/osc/request.hpp"
#include "mpi/pml/companion.hpp"

namespace orrery::mpi::osc {

class Lookout;
class Window;

/// Open MPI's name for a process.
using ProcessName = std::uint64_t;

class Service final : public pml::Companion, private Exchange::Listener {
 public:
  using Lock = std::unique_lock<std::mutex>;

  /// `patient` is as for the exchange. A lookout, if there is one, must outlive the service.
  static Result<std::unique_ptr<Service>> start(bool patient, Lookout* lookout);
  /// Leaves, once everything has been sent.
  ~Service();

  [[nodiscard]] Lock lock() { return Lock(mutex_); }
  /// For the application's threads, without the lock. Returns whether there was any work.
  bool progress();
  [[nodiscard]] std::uint64_t activity() const override { return activity_; }
  void wait(Timeout timeout) override;
  [[nodiscard]] bool is_busy() override;
  void hand_over() override { called_.store(false, std::memory_order_relaxed); }
  void adopt(std::span<const pml::Loss> losses) override;
  std::vector<pml::Loss> take_losses() override;
  /// Without one, this process has no neighbours.
  [[nodiscard]] std::optional<Beacon>& beacon() { return beacon_; }
  /// Null if it can't be had. Otherwise it lasts as long as the service.
  const Beacon* find_beacon(ProcessName name, const FileHandle& handle);

  // The rest need the lock.

  /// Lets go of the lock while it waits.
  void await(
      Lock& held, const auto& done, absl::FunctionRef<void()> before_step = [] {}) {
    for (Timeout turn = first_turn; !done(); turn = std::min(2 * turn, longest_turn)) {
      if (is_busy() && spin(done)) break;
      before_step();
      step(held, turn);
    }
    exchange_.dispatch();
  }
  /// As `await`, but it keeps its core, and gives up after as long as a neighbour may take that has
  /// a core and is in MPI.
  bool poll(Lock& held, const auto& done) {
    for (const auto end = Clock::now() + longest_poll; !spin(done); step(held)) {
      if (Clock::now() >= end) return false;
    }
    return true;
  }
  /// As `await`, for what only another member's program can bring about. If that takes long,
  /// `orrery status` shows it, with the peer that `awaited` names.
  void await_program(Lock& held, wire::WindowWait wait, const auto& awaited, const auto& done) {
    Request shown;
    std::optional<Peer> named;
    unsigned turns = 0;
    await(held, done, [&] {
      if (++turns % turns_between_showings == 0 && named != awaited())
        shown = exchange_.show(wait, named.emplace(awaited()));
    });
  }
  /// Makes progress with all of MPI once, after it has waited for at most that long for work.
  void step(Lock& held, Timeout timeout = {});
  /// For a call that has nothing to wait for, but with which programs poll. A step costs several
  /// times what such a call does, so in a quick row of them only some take one.
  void step_at_times(Lock& held);

  [[nodiscard]] Exchange& exchange() { return exchange_; }
  [[nodiscard]] WindowRequests& finished_requests() { return finished_; }
  WindowNumber new_number() { return ++latest_number_; }
  void add(WindowNumber number, Window& window) { windows_[number] = &window; }
  void remove(WindowNumber number);
  /// The window has begun a read or a write.
  void watch_transfers(WindowNumber number) { transferring_.insert(number); }
  void recognize(Peer peer, ProcessName name) { names_[peer] = name; }
  /// Has the error's text name the ranks that are lost, or else the culprit if there is one. It is
  /// for the application's threads.
  void name_losses(std::optional<Peer> culprit = {});
  /// Only a process that has been recognized counts.
  [[nodiscard]] bool has_lost_any(std::span<const ProcessName> names) const;

 private:
  static constexpr Timeout longest_poll = std::chrono::microseconds(200);
  static constexpr Timeout first_turn = std::chrono::microseconds(100);
  static constexpr Timeout longest_turn = std::chrono::milliseconds(1);
  static constexpr unsigned turns_between_showings = 128;
  static constexpr int spins_between_steps = 32;

  Service(Exchange exchange, Lookout* lookout) : exchange_(std::move(exchange)), lookout_(lookout) {
    if (beacon_) exchange_.use_inbox(beacon_->inbox());
  }

  /// A step takes several times as long as a neighbour's answer, so this comes between two.
  bool spin(const auto& done) {
    note_wait();
    for (int turn = 0; turn < spins_between_steps; ++turn) {
      exchange_.dispatch();
      if (done()) return true;
      if (!exchange_.take_ring_parcels(*this)) spin_pause();
    }
    return done();
  }

  void note_wait() {
    called_.store(true, std::memory_order_relaxed);
    exchange_.is_attended().store(true, std::memory_order_relaxed);
  }
  static bool has_one_core();
  void serve();
  bool advance();
  void take(Peer from, std::span<const char> parcel) override;
  /// Returns the rest of the records, from the first that `may_wait` for room for its answer.
  Body carry_out(Peer from, Body records, bool may_wait);
  bool resume(Peer from, bool may_wait);
  bool settle_transfers() override;
  void lose(Peer peer, Cause cause) override;

  std::mutex mutex_;
  Exchange exchange_;
  Lookout* lookout_;
  std::optional<Beacon> beacon_ = Beacon::make();
  std::map<ProcessName, std::optional<Beacon>> beacons_;
  std::atomic<std::uint64_t> ring_uses_seen_ = 0;
  std::atomic<Clock::time_point> busy_until_;
  int steps_skipped_ = 0;
  timespec stepped_at_{};
  std::map<WindowNumber, Window*> windows_;
  std::set<WindowNumber> contended_;  ///< Their locks have waiters, whose patience may run out.
  std::set<WindowNumber> transferring_;
  /// A request is far shorter than its answer, so that is what waits, with all records behind it.
  std::map<Peer, ByteQueue> postponed_;
  std::size_t postponed_bytes_ = 0;
  std::map<Peer, ProcessName> names_;
  std::set<ProcessName> lost_;
  std::vector<pml::Loss> untaken_losses_;
  std::vector<Rank> unnamed_losses_;
  WindowNumber latest_number_ = 0;
  WindowRequests finished_;
  QuietThread thread_;
  std::atomic<bool> stopping_ = false;
  std::atomic<std::uint64_t> activity_ = 0;
  /// Whether the application has done the thread's work since that last looked.
  std::atomic<bool> called_ = false;
  /// Whether a read or write was under way in that work.
  std::atomic<bool> has_transferred_ = false;
  const bool has_one_core_ = has_one_core();
};

}  // namespace orrery::mpi::osc
