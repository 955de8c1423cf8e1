// MPI's messages in one process: its endpoint, its communicators and its transfers.
//
// The endpoint is the component's own. So the program may join the job by itself, at any time, and
// shares no context, event or acknowledgement with MPI.
//
// One lock guards it all. Open MPI is told of a transfer's end only outside the lock, as that may
// run a callback which starts another.
#pragma once

#include <map>
#include <mutex>
#include <unordered_set>

#include "mpi/pml/transfer.hpp"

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

  void start(Transfer& transfer);
  void cancel(Transfer& transfer);
  /// Returns how many transfers have ended.
  int progress();

  /// Whether a call fails for a loss without being posted.
  bool would_fail(MPI_Comm comm, int rank, int tag);
  /// The same, for a call that then reports the loss to the program at once.
  bool refuses(MPI_Comm comm, int rank, int tag);
  /// For a call that has failed by itself, and is about to say so.
  void note_report(MPI_Comm comm, int rank, int tag);
  /// How many calls and transfers have reported a loss.
  [[nodiscard]] std::uint64_t failures() const { return failures_; }
  Result<Claim> claim(MPI_Comm comm, int rank, int tag);

  // As in `Peers`.
  std::vector<Rank> lost_ranks();
  bool divided(std::span<const Rank> ranks);
  Request trade(Rank to, Rank from, Tag tag, std::uint64_t value);

  /// For MPI_Finalize: cancels the receives, and drops what has arrived. Returns whether
  /// anything is still under way.
  bool wind_down();
  /// Also for MPI_Finalize: drops what has arrived for communicators that have been freed.
  void discard_late_messages();

 private:
  class Visit;

  /// Waits for room, if that may come.
  Transfer::Posted post(Transfer& transfer);
  Transfer::Posted try_to_post(Transfer& transfer);
  void start_carrier(Transfer& transfer);
  void begin_cancel(Transfer& transfer);
  bool may_yet_be_cancelled(Transfer& transfer);

  // These are called under the lock.
  [[nodiscard]] const Communicator* find(std::uint32_t number) const;
  /// Takes in the news, and ends a batch of the transfers that have finished. Returns whether the
  /// batch was full.
  bool collect();
  void take_news();
  void serve(const Rejection& rejection);
  void end(Transfer& transfer);
  void abandon_broken_collectives();

  std::mutex mutex_;
  Endpoint endpoint_;
  std::optional<Peers> peers_;
  Generations generations_;
  std::map<MPI_Comm, std::unique_ptr<Communicator>> communicators_;
  std::set<Mailbox> freed_;
  std::unordered_set<Transfer*> under_way_;
  /// The serials of those that are sends to this rank itself, until a matched probe takes them.
  std::unordered_set<std::uint64_t> unclaimed_;
  std::vector<Transfer*> ended_;  ///< Open MPI has yet to be told.
  std::uint64_t last_serial_ = 0;
  std::atomic<std::uint64_t> failures_ = 0;
};

}  // namespace orrery::mpi::pml
