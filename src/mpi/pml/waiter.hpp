// How one of MPI's blocking calls passes the time.
//
// Open MPI would call its progress loop again and again. A thread that waits in Orrery's library
// instead lends its core to the agent at once, and sleeps in the end. It does so in ever longer
// turns, with a call of that loop between them for whatever else Open MPI has to do.
//
// It can wait at only one endpoint at a time. So it goes over to that of the windows for as long as
// other ranks keep those busy.
#pragma once

#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::pml {

/// Null if it is another component's.
inline Transfer* as_transfer(MPI_Request request) {
  return request->req_type == OMPI_REQUEST_PML ? static_cast<Transfer*>(request) : nullptr;
}

class Waiter {
 public:
  /// Where the news of a request's end arrives.
  enum class Source : std::uint8_t { messages, windows, elsewhere };
  static Source source_of(MPI_Request request);

  /// Returns when this unfinished request has ended, or earlier.
  void wait_for(MPI_Request request);
  /// Returns when any request with that source has ended, or earlier.
  void wait_for_any(Source source) { take_turn(source, nullptr); }

 private:
  void take_turn(Source source, Transfer* only);

  Timeout waited_{};  ///< In fruitless turns for messages.
  bool windows_are_busy_ = false;
};

/// As `await_end`, which it is on Open MPI's own transports.
inline void wait_until_ended(MPI_Request request) {
  for (Waiter waiter; !has_ended(request); waiter.wait_for(request)) {
    if (Messenger::instance == nullptr || Messenger::instance->must_poll(as_transfer(request)))
      return await_end(request);
  }
}

}  // namespace orrery::mpi::pml
