// On Open MPI's own transports: keeps a member that has been refused a collective call from
// completing that call at the others with its next one.
//
// The members compare their skipped calls as they do over Orrery. If they differ, the collectives
// of the communicator fail for good. To free a member that waits in one, its receives are
// cancelled, and the others drop what it sends. That is safe only for a blocking call on an
// intracommunicator, with one thread in MPI at a time. Otherwise the job is ended.
#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "mpi/coll/module.hpp"
#include "mpi/pml/generations.hpp"
#include "mpi/pml/thread_lock.hpp"

namespace orrery::mpi::coll {

class Supervisor {
 public:
  /// Null over Orrery. It lasts as long as the collectives of MPI_COMM_WORLD do.
  static inline Supervisor* instance = nullptr;

  static void add(MPI_Comm comm, Module& module);
  static void remove(const Module& module);
  /// For the end of MPI_Init.
  void start();

  /// These are like `Messenger::enter_collective` and `Messenger::skip_collective`.
  bool enter(MPI_Comm comm, bool may_wait, bool is_landmark);
  void skip(MPI_Comm comm, bool is_landmark, bool is_blocking);
  /// For a blocking call that has been entered. Returns false if its result counts for nothing.
  bool leave(MPI_Comm comm);

 private:
  struct Notice {
    pml::Skip skip;  ///< With the ordinal 0, it says that the members have differed.
    std::uint64_t is_blocking;
  };
  using Transport = mca_pml_base_module_t;
  using Held = std::unique_lock<pml::ThreadLock>;

  static int progress();
  template <auto entry>
  static int make_receive(void* buffer, std::size_t count, MPI_Datatype type, int from, int tag,
                          MPI_Comm comm, MPI_Request* request);
  static int receive(void* buffer, std::size_t count, MPI_Datatype type, int from, int tag,
                     MPI_Comm comm, MPI_Status* status);
  void listen();
  void take_notices();
  void cancel_receives();
  void drop_messages();
  /// These two may let go of the lock.
  void take(const Notice& notice, Rank member, Held& held);
  void judge(Standing& standing, Held& held);

  pml::ThreadLock lock_;
  pml::Generations generations_;
  std::map<std::uint64_t, Standing*> standings_;
  /// For communicators whose making has yet to end here.
  std::multimap<std::uint64_t, std::pair<Notice, Rank>> early_notices_;
  Transport transport_{};  ///< As Open MPI has it.
  std::atomic_flag is_in_progress_;
  Notice incoming_{};
  MPI_Request listening_ = nullptr;

  // These are used only with one thread in MPI at a time.
  std::vector<MPI_Comm> broken_;
  int depth_ = 0;                      ///< How many blocking calls have been entered and not left.
  std::vector<MPI_Request> receives_;  ///< Of those. Open MPI keeps the memory of freed ones.
};

}  // namespace orrery::mpi::coll
