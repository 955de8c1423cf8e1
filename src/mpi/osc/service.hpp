// Keeps all of a process's windows going: from MPI's calls, and between those from a thread.
//
// One lock guards the exchange and every window. It is never held across a call of Open MPI's that
// may make progress.
#pragma once

#include <pthread.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "mpi/osc/exchange.hpp"
#include "mpi/osc/record.hpp"
#include "mpi/osc/request.hpp"

namespace orrery::mpi::osc {

class Lookout;
class Window;

/// Open MPI's name for a process.
using ProcessName = std::uint64_t;

class Service final : private Exchange::Listener {
 public:
  using Lock = std::unique_lock<std::mutex>;

  /// `patient` is as for the exchange. A lookout, if there is one, must outlive the service.
  static Result<std::unique_ptr<Service>> start(bool patient, Lookout* lookout);
  /// Leaves, once everything has been sent.
  ~Service();

  [[nodiscard]] Lock lock() { return Lock(mutex_); }
  /// For the application's threads, without the lock. Returns whether there was any work.
  bool progress();

  // The rest need the lock.

  /// Lets go of the lock while it waits.
  void await(Lock& held, const auto& done) {
    while (!done()) step(held);
    exchange_.dispatch();
  }
  /// Makes progress with all of MPI once.
  void step(Lock& held);

  [[nodiscard]] Exchange& exchange() { return exchange_; }
  [[nodiscard]] WindowRequests& finished_requests() { return finished_; }
  WindowNumber new_number() { return ++latest_number_; }
  void add(WindowNumber number, Window& window) { windows_[number] = &window; }
  void remove(WindowNumber number);
  void recognize(Peer peer, ProcessName name) { names_[peer] = name; }
  /// Only a process that has been recognized counts.
  [[nodiscard]] bool has_lost_any(std::span<const ProcessName> names) const;

 private:
  Service(Exchange exchange, Lookout* lookout)
      : exchange_(std::move(exchange)), lookout_(lookout) {}

  int start_thread();
  void serve();
  bool advance();
  void take(Peer from, std::span<const char> parcel) override;
  void lose(Peer peer, Cause cause) override;

  std::mutex mutex_;
  Exchange exchange_;
  Lookout* lookout_;
  std::map<WindowNumber, Window*> windows_;
  std::set<WindowNumber> contended_;  ///< Their locks have waiters, whose patience may run out.
  std::map<Peer, ProcessName> names_;
  std::set<ProcessName> lost_;
  WindowNumber latest_number_ = 0;
  WindowRequests finished_;
  std::optional<pthread_t> thread_;
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> called_ = false;  ///< Whether `progress` has run since the thread last looked.
};

}  // namespace orrery::mpi::osc
