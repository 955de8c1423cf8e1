// The request of a nonblocking or persistent collective. Open MPI's progress loop advances it.
#pragma once

#include <functional>
#include <optional>

#include "mpi/coll/schedule.hpp"
#include "mpi/pml/transfer.hpp"

// Open MPI's header for operators can be read only as C, and the next one needs nothing from it.
#define OMPI_OP_H
#include <ompi/mca/coll/base/coll_base_util.h>

namespace orrery::mpi::coll {

/// MPI's functions take each collective's request for one of this base, and write to its fields.
class CollectiveRequest : ompi_coll_base_nbc_request_t {
 public:
  /// The program owns the request, and frees it through its handle.
  CollectiveRequest(MPI_Comm comm, Mode mode);

  Schedule& schedule() { return schedule_; }
  MPI_Request handle() { return &super; }
  /// Has the schedule run in rounds. `judge` gets the error of each, and returns the request's own
  /// once no further round is needed.
  using Judge = std::function<std::optional<int>(int error)>;
  void repeat_until(Judge judge) { judge_ = std::move(judge); }
  /// Takes the steps up to the first wait, and leaves the rest to the progress loop.
  void start();

  /// The communicator of any collective's request, whether it is Orrery's or Open MPI's.
  static MPI_Comm comm_of(MPI_Request handle);

  /// Frees the request of a call that has nothing to do. If it is held back, that happens later.
  static void discard(MPI_Request handle);

  /// Leaves the progress loop, before the component is unloaded.
  static void stop_progress();

 private:
  /// Has the progress loop look at the request again.
  struct Reminder final : pml::Sleeper {
    explicit Reminder(CollectiveRequest& owner) : request(owner) {}
    void wake() override;

    CollectiveRequest& request;
  };

  ~CollectiveRequest();

  static CollectiveRequest& of(MPI_Request handle);
  static int start_all(std::size_t count, MPI_Request* handles);
  static int release(MPI_Request* handle);
  static int progress();
  /// Returns whether the collective has ended. The program may then free the request at any time.
  bool advance();
  void complete(int error);
  /// Returns false if it must be polled instead, as on Open MPI's own transports. Otherwise another
  /// thread may advance it at once.
  bool sleep();

  Schedule schedule_;
  Judge judge_;
  /// Its number, while it is held back behind a call that this member has skipped.
  std::optional<std::uint64_t> held_call_;
  /// Set by the end of a request that was held back, and by `discard`. The second of them frees it.
  std::atomic_flag is_half_gone_;
  Reminder reminder_{*this};
};

}  // namespace orrery::mpi::coll
