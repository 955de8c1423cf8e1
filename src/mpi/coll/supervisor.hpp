// On Open MPI's own transports: keeps a member that has left out a collective call from completing
// that call at the others with its next one.
//
// The members compare their skipped calls as they do over Orrery, and a blocking call that has
// nothing to move becomes a roll call. If they differ, the collectives of the communicator fail for
// good. To free a member that waits in one, its receives are cancelled, it sends nothing more, and
// the others drop what it has sent. That is safe only for a blocking call on an intracommunicator,
// with one thread in MPI at a time. Otherwise the job is ended.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "mpi/coll/module.hpp"
#include "mpi/coll/outbox.hpp"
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
  void skip(MPI_Comm comm, bool is_landmark, bool is_blocking,
            std::optional<std::uint64_t> calls = {});
  /// For a blocking call that has been entered. Returns false if its result counts for nothing.
  bool leave(MPI_Comm comm);
  /// Whether some member has yet to skip a call that this one has.
  bool is_in_doubt(MPI_Comm comm);
  /// It is false over Orrery.
  static bool is_broken(MPI_Comm comm) {
    return instance != nullptr && Module::of(comm).standing.is_broken;
  }

  /// Comes before each call of the program's that becomes a roll call if it is empty.
  void count(MPI_Comm comm, bool is_empty);
  /// Waits until that call is known to be empty at all members. Returns false if it isn't.
  bool call_roll(MPI_Comm comm);
  /// For a call whose messages have shown that the members' counts differ.
  void note_difference(MPI_Comm comm, bool is_blocking);

 private:
  using Transport = mca_pml_base_module_t;
  using Held = std::unique_lock<pml::ThreadLock>;

  static int progress();
  template <auto entry>
  static int make_receive(void* buffer, std::size_t count, MPI_Datatype type, int from, int tag,
                          MPI_Comm comm, MPI_Request* request);
  static int receive(void* buffer, std::size_t count, MPI_Datatype type, int from, int tag,
                     MPI_Comm comm, MPI_Status* status);
  static int begin_send(const void* buffer, std::size_t count, MPI_Datatype type, int to, int tag,
                        mca_pml_base_send_mode_t mode, MPI_Comm comm, MPI_Request* request);
  static int send(const void* buffer, std::size_t count, MPI_Datatype type, int to, int tag,
                  mca_pml_base_send_mode_t mode, MPI_Comm comm);
  /// Whether such a message belongs to a blocking collective of a broken communicator.
  [[nodiscard]] bool is_void(int tag, MPI_Comm comm) const;
  void listen();
  void take_notices();
  void cancel_receives();
  void drop_messages();
  /// These three may let go of the lock.
  void tell(std::span<const Rank> members, const Notice& notice, Held& held);
  void take(const Notice& notice, Rank member, Held& held);
  void judge(Standing& standing, Held& held);

  pml::ThreadLock lock_;
  pml::Generations generations_;
  std::map<std::uint64_t, Standing*> standings_;
  /// For communicators whose making has yet to end here.
  std::multimap<std::uint64_t, std::pair<Notice, Rank>> early_notices_;
  Transport transport_{};  ///< As Open MPI has it.
  Outbox outbox_;
  std::atomic_flag is_in_progress_;
  Notice incoming_{};
  MPI_Request listening_ = nullptr;

  // These are used only with one thread in MPI at a time.
  std::vector<MPI_Comm> broken_;
  int depth_ = 0;                      ///< How many blocking calls have been entered and not left.
  std::vector<MPI_Request> receives_;  ///< Of those. Open MPI keeps the memory of freed ones.
};

}  // namespace orrery::mpi::coll
